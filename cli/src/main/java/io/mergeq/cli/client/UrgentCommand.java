package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq urgent}. */
@Command(name = "urgent", description = "Move a pending change and its stack ancestors ahead of the others.")
public final class UrgentCommand extends AbstractControlCommand {
    @Parameters(paramLabel = "ID", description = "The change.")
    private String id = "";

    @Option(names = "--clear", description = "Move the change back to its original position.")
    private boolean clear;

    @Override
    QueueSummary applyControl(QueueClient client) {
        return client.getControls().setChangeUrgent(id, !clear);
    }
}
