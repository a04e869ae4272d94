package io.mergeq.faults;

import io.mergeq.cli.Converters;
import io.mergeq.cli.OptionChecks;
import io.mergeq.config.Timings;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.RunRecords;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code fault-tests/run random}. */
@Command(name = "random", description = "Inject a seeded schedule of faults into the leader, followers and workers.")
final class RandomFaultsCommand extends ScenarioCommand {
    /** Keeps the suspicion timeout at or above its minimum of 1 s. */
    static final int MAX_TIMING_DIVISOR = 10;
    /** Frequent snapshots make a node that was away need one. */
    private static final Duration SNAPSHOT_INTERVAL = Duration.ofSeconds(15);

    @Option(
            names = "--seconds",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "For how long changes arrive and faults start. Default: ${DEFAULT-VALUE}.")
    private int durationS = 1800;

    @Option(
            names = "--faults",
            paramLabel = "NAME",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all that this machine supports.")
    private List<Fault> faults = new ArrayList<>();

    @Option(
            names = "--timing-divisor",
            paramLabel = "N",
            description =
                    "Divide the lease, its margin, the suspicion timeout and the faults' durations by N. Default: ${DEFAULT-VALUE}.")
    private int timingDivisor = 1;

    @Override
    Duration getLoadDuration() {
        return Duration.ofSeconds(durationS);
    }

    @Override
    Timings getTimings() {
        OptionChecks.checkRange("--timing-divisor", timingDivisor, 1, MAX_TIMING_DIVISOR);
        return createTimings(timingDivisor);
    }

    static Timings createTimings(int timingDivisor) {
        Timings defaults = Timings.DEFAULT;
        return new Timings(
                defaults.electionTimeout(),
                defaults.leaseDuration().dividedBy(timingDivisor),
                defaults.leaseMargin().dividedBy(timingDivisor),
                defaults.suspicionTimeout().dividedBy(timingDivisor),
                SNAPSHOT_INTERVAL.dividedBy(timingDivisor));
    }

    @Override
    void injectFaults(FaultCluster cluster, FaultInjector injector) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + getLoadDuration().toNanos();
        new FaultSchedule(cluster, injector, faults.isEmpty() ? Fault.listSupported() : faults)
                .injectFaults(load.seed, () -> System.nanoTime() - deadlineNanos < 0);
    }

    @Override
    List<CheckResult> checkGoals(RunRecords records) {
        return List.of(FaultGoals.checkRecovery(records));
    }
}
