package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mergeq undrain}. */
@Command(name = "undrain", description = "Give a drained worker builds again.")
public final class UndrainCommand extends AbstractControlCommand {
    @Parameters(paramLabel = "WORKER", description = "A name from 'mergeq workers'.")
    private String workerName = "";

    @Override
    QueueSummary applyControl(QueueClient client) {
        return client.getControls().setWorkerDrained(workerName, false);
    }
}
