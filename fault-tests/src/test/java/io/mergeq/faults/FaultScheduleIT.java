package io.mergeq.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.client.QueueClient;
import io.mergeq.api.events.LogEvent;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.verification.cluster.EventSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultScheduleIT {
    private static final String PROTECTED_WORKER = "worker-1";
    private static final int FAULT_COUNT = 16;

    @Test
    void protectedWorkerIsNeitherTargetedNorSuspected(@TempDir Path directory)
            throws IOException, InterruptedException {
        StringWriter faults = new StringWriter();
        List<String> suspectedWorkers;
        try (FaultCluster cluster = new FaultClusterOptions()
                .startCluster(
                        directory,
                        1,
                        RandomFaultsCommand.createTimings(RandomFaultsCommand.MAX_TIMING_DIVISOR),
                        UnaryOperator.identity())) {
            // On 2 cores, a worker can be suspected while the JVMs start.
            int startupSuspicionCount = readSuspectedWorkers(cluster).size();
            FaultInjector injector = new FaultInjector(cluster, new FaultLog(directory, new PrintWriter(faults)));
            new FaultSchedule(cluster, injector, GitFaultsCommand.FAULTS, () -> Optional.of(PROTECTED_WORKER))
                    .injectFaults(1, () -> faults.toString().lines().count() < FAULT_COUNT);
            suspectedWorkers = readSuspectedWorkers(cluster).stream()
                    .skip(startupSuspicionCount)
                    .toList();
            for (LocalNode coordinator : cluster.listNodes(NodeRole.COORDINATOR)) {
                long faultCount = faults.toString()
                        .lines()
                        .filter(line -> line.endsWith(coordinator.name()))
                        .count();
                assertThat(cluster.getNetwork()
                                .getLink(PROTECTED_WORKER, coordinator.name())
                                .getResetCount())
                        .isGreaterThanOrEqualTo((int) faultCount);
                assertThat(cluster.getNetwork()
                                .getLink("worker-2", coordinator.name())
                                .getResetCount())
                        .isZero();
            }
        }

        assertThat(faults.toString()).contains("worker-2", "coordinator-").doesNotContain(PROTECTED_WORKER);
        assertThat(suspectedWorkers).isNotEmpty().doesNotContain(PROTECTED_WORKER);
    }

    private static List<String> readSuspectedWorkers(FaultCluster cluster) throws IOException {
        List<String> suspectedWorkers = new ArrayList<>();
        EventSource.fromCluster(new QueueClient(cluster.getClientConfig())).readEntries(entry -> {
            if (entry.event() instanceof LogEvent.SessionSuspicionChanged change && change.suspected()) {
                suspectedWorkers.add(change.worker());
            }
        });
        return suspectedWorkers;
    }
}
