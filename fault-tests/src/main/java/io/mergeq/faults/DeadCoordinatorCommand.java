package io.mergeq.faults;

import io.mergeq.api.NodeStatus;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.RunRecords;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;

/** {@code fault-tests/run dead-coordinator}. */
@Command(
        name = "dead-coordinator",
        description = "Kill the leader, and 30 s later restart the others on intact, empty and old disks.")
final class DeadCoordinatorCommand extends ScenarioCommand {
    private static final Duration DEAD_DURATION = Duration.ofSeconds(30);
    private static final Duration MAX_RESTART_DURATION = Duration.ofSeconds(15);
    private static final Duration RESTART_INTERVAL = Duration.ofSeconds(5);

    private final Map<String, Long> restartDurationsMs = new LinkedHashMap<>();

    @Override
    Duration getLoadDuration() {
        return getWarmUp().plus(DEAD_DURATION).plus(MAX_RESTART_DURATION.multipliedBy(3));
    }

    @Override
    void injectFaults(FaultCluster cluster, FaultInjector injector) throws IOException, InterruptedException {
        Random random = new Random(load.seed);
        Thread.sleep(getWarmUp().toMillis());
        LocalNode dead = cluster.awaitLeader();
        List<LocalNode> others = cluster.listNodes(NodeRole.COORDINATOR).stream()
                .filter(node -> !node.equals(dead))
                .toList();
        injector.injectFault(Fault.PAUSE, others.get(0), random, () -> DiskFaults.saveCopy(others.get(0)));
        injector.injectFault(Fault.KILL, dead, random, () -> {
            Thread.sleep(DEAD_DURATION.toMillis());
            restartNode(cluster, others.get(0), "intact", () -> {});
            restartNode(cluster, others.get(1), "empty", () -> DiskFaults.eraseDisk(others.get(1)));
            restartNode(cluster, others.get(0), "old", () -> DiskFaults.restoreCopy(others.get(0)));
        });
    }

    @Override
    List<CheckResult> checkGoals(RunRecords records) {
        return List.of(
                FaultGoals.checkNoBuildLost(records),
                FaultGoals.createGoalResult(
                        "restart",
                        Collections.max(restartDurationsMs.values()) <= MAX_RESTART_DURATION.toMillis(),
                        "milliseconds from the start until ready, by disk: " + restartDurationsMs));
    }

    private void restartNode(FaultCluster cluster, LocalNode node, String diskName, FaultInjector.Action diskFault)
            throws IOException, InterruptedException {
        cluster.stopNodes(List.of(node), "KILL");
        diskFault.run();
        long startNanos = System.nanoTime();
        cluster.startNode(node);
        FaultCluster.waitUntil(node.name() + " to be ready", () -> cluster.hasStatus(node, NodeStatus::ready));
        restartDurationsMs.put(diskName, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        Thread.sleep(RESTART_INTERVAL.toMillis());
    }
}
