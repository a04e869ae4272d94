package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq urgent}. */
@Command(name = "urgent", description = "Fund a pending change, and the changes that block it, first.")
public final class UrgentCommand extends AbstractControlCommand {
    @Parameters(paramLabel = "ID", description = "The change.")
    private String id = "";

    @Option(names = "--clear", description = "Give the change normal priority again.")
    private boolean clear;

    @Override
    QueueSummary applyControl(QueueClient client) {
        return client.getControls().setChangeUrgent(id, !clear);
    }
}
