package io.mergeq.faults;

import com.google.common.math.Quantiles;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.Converters;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.replay.Replay;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.RunRecords;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code fault-tests/run failover}. */
@Command(name = "failover", description = "Kill and pause the leader, and time the first acknowledged submission.")
final class FailoverCommand extends ScenarioCommand {
    private static final List<Fault> FAULTS = List.of(Fault.KILL, Fault.PAUSE);
    private static final Duration TRIAL_INTERVAL = Duration.ofSeconds(10);
    /** Long enough that workers leave a paused leader. */
    private static final long MIN_FAULT_MS = 4_000;

    private static final long MEDIAN_GOAL_MS = 2_000;
    private static final long MAX_GOAL_MS = 5_000;

    @Option(
            names = "--trials",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "Trials of each fault. Default: ${DEFAULT-VALUE}.")
    private int trialCount = 20;

    private final Map<Fault, List<Long>> outagesMs = new EnumMap<>(Fault.class);

    @Override
    Duration getLoadDuration() {
        return getWarmUp().plus(TRIAL_INTERVAL.multipliedBy((long) trialCount * FAULTS.size()));
    }

    @Override
    void injectFaults(FaultCluster cluster, FaultInjector injector) throws IOException, InterruptedException {
        Random random = new Random(load.seed);
        long firstTrialNanos = System.nanoTime() + getWarmUp().toNanos();
        for (int index = 0; index < trialCount * FAULTS.size(); index++) {
            TimeUnit.NANOSECONDS.sleep(firstTrialNanos + index * TRIAL_INTERVAL.toNanos() - System.nanoTime());
            Fault fault = FAULTS.get(index % FAULTS.size());
            LocalNode leader = cluster.awaitLeader();
            QueueClient client = new QueueClient(cluster.getClientConfig(), Replay.RETRY_TIMEOUT);
            SubmitRequest request = PinnedClient.createIndependentChange("failover-" + index);
            long startNanos = System.nanoTime();
            injector.injectFault(fault, leader, random, () -> {
                client.submitChange(request);
                long outageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                outagesMs.computeIfAbsent(fault, unused -> new ArrayList<>()).add(outageMs);
                TimeUnit.MILLISECONDS.sleep(MIN_FAULT_MS - outageMs);
            });
        }
    }

    @Override
    List<CheckResult> checkGoals(RunRecords records) {
        List<CheckResult> results = new ArrayList<>();
        outagesMs.forEach((fault, timesMs) -> {
            long medianMs = Math.round(Quantiles.median().compute(timesMs));
            long maxMs = Collections.max(timesMs);
            results.add(FaultGoals.createGoalResult(
                    "leader-" + fault,
                    medianMs <= MEDIAN_GOAL_MS && maxMs <= MAX_GOAL_MS,
                    "a submission succeeded after a median of %d ms (goal %d) and at most %d ms (goal %d) in %d trials"
                            .formatted(medianMs, MEDIAN_GOAL_MS, maxMs, MAX_GOAL_MS, timesMs.size())));
        });
        results.add(FaultGoals.checkNoBuildLost(records));
        return results;
    }
}
