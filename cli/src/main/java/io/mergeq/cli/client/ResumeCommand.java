package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import picocli.CommandLine.Command;

/** {@code mergeq resume}. */
@Command(name = "resume", description = "Resume landing after a pause.")
public final class ResumeCommand extends AbstractControlCommand {
    @Override
    QueueSummary applyControl(QueueClient client) {
        return client.getControls().resumeLanding();
    }
}
