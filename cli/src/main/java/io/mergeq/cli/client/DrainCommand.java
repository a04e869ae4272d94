package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq drain}. */
@Command(
        name = "drain",
        description = "Give a worker no new builds, also after it restarts. Its running builds continue.")
public final class DrainCommand extends AbstractControlCommand {
    private static final long POLL_INTERVAL_MS = 500;

    @Parameters(paramLabel = "WORKER", description = "A name from 'mergeq workers'.")
    private String workerName = "";

    @Option(names = "--wait", description = "Return when the worker has no builds.")
    private boolean waitUntilIdle;

    @Override
    QueueSummary applyControl(QueueClient client) throws InterruptedException {
        QueueSummary queue = client.getControls().setWorkerDrained(workerName, true);
        if (!waitUntilIdle) {
            return queue;
        }
        while (client.getClusterStatus().workers().stream()
                .anyMatch(worker -> worker.name().equals(workerName) && worker.buildCount() > 0)) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return client.getQueueSummary();
    }
}
