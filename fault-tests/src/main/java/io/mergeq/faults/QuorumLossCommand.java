package io.mergeq.faults;

import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.RunRecords;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code fault-tests/run quorum-loss}. */
@Command(
        name = "quorum-loss",
        description = "Remove the quorum for 30 s in four ways, and require that no build is lost.")
final class QuorumLossCommand extends ScenarioCommand {
    private static final List<Fault> FAULTS =
            Stream.of(Fault.values()).filter(Fault::losesQuorum).toList();
    private static final Duration LOSS_DURATION = Duration.ofSeconds(30);
    private static final Duration RECOVERY_INTERVAL = Duration.ofSeconds(20);

    @Override
    Duration getLoadDuration() {
        return getWarmUp().plus(LOSS_DURATION.plus(RECOVERY_INTERVAL).multipliedBy(FAULTS.size()));
    }

    @Override
    void injectFaults(FaultCluster cluster, FaultInjector injector) throws IOException, InterruptedException {
        Random random = new Random(load.seed);
        Thread.sleep(getWarmUp().toMillis());
        for (Fault fault : FAULTS) {
            injector.injectFault(fault, cluster.awaitLeader(), random, () -> Thread.sleep(LOSS_DURATION.toMillis()));
            Thread.sleep(RECOVERY_INTERVAL.toMillis());
        }
    }

    @Override
    List<CheckResult> checkGoals(RunRecords records) {
        return List.of(FaultGoals.checkNoBuildLost(records));
    }
}
