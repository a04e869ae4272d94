package io.mergeq.faults;

import io.mergeq.api.ChangeState;
import io.mergeq.api.events.LogEvent;
import io.mergeq.cli.Converters;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.verification.cluster.BuildRun;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.EventIndex;
import io.mergeq.verification.cluster.EventIndex.BuildEvents;
import io.mergeq.verification.cluster.FaultRecord;
import io.mergeq.verification.cluster.RunRecords;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code fault-tests/run dead-worker}. */
@Command(
        name = "dead-worker",
        description = "Kill a worker while slots are free, and time the restart of its paths elsewhere.")
final class DeadWorkerCommand extends ScenarioCommand {
    private static final long GOAL_MS = 15_000;
    private static final Duration DOWNTIME = Duration.ofSeconds(20);
    private static final Duration RECOVERY_INTERVAL = Duration.ofSeconds(10);

    @Option(
            names = "--trials",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "Workers to kill, one at a time. Default: ${DEFAULT-VALUE}.")
    private int trialCount = 4;

    @Option(
            names = "--budget",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "A budget that leaves slots free at peak load. Default: ${DEFAULT-VALUE}.")
    private int budget = 8_000;

    @Override
    Duration getLoadDuration() {
        return getWarmUp().plus(DOWNTIME.plus(RECOVERY_INTERVAL).multipliedBy(trialCount));
    }

    @Override
    int getBudget(Workload workload) {
        return budget;
    }

    @Override
    void injectFaults(FaultCluster cluster, FaultInjector injector) throws IOException, InterruptedException {
        Random random = new Random(load.seed);
        List<LocalNode> workers = cluster.listNodes(NodeRole.WORKER);
        Thread.sleep(getWarmUp().toMillis());
        for (int index = 0; index < trialCount; index++) {
            injector.injectFault(
                    Fault.KILL, workers.get(index % workers.size()), random, () -> Thread.sleep(DOWNTIME.toMillis()));
            Thread.sleep(RECOVERY_INTERVAL.toMillis());
        }
    }

    @Override
    List<CheckResult> checkGoals(RunRecords records) {
        EventIndex log = records.log();
        Map<String, Long> startTimesMs = records.activity().runs().stream()
                .collect(Collectors.toMap(BuildRun::build, BuildRun::startMs, Math::min));
        Map<String, List<BuildEvents>> buildsByHead = log.getBuilds().stream()
                .filter(build -> !build.funding.kind().equals("probe"))
                .collect(Collectors.groupingBy(build -> build.funding.head()));
        List<Long> delaysMs = new ArrayList<>();
        int lateCount = 0;
        for (BuildEvents lost : log.getBuilds()) {
            if (!FaultGoals.isCancelledOnSuspicion(lost) || !lost.funding.kind().equals("speculative")) {
                continue;
            }
            long killedAtMs = records.faults().stream()
                    .mapToLong(FaultRecord::startMs)
                    .filter(startMs -> startMs <= lost.cancelledAtMs)
                    .max()
                    .orElse(0);
            List<BuildEvents> headBuilds = buildsByHead.getOrDefault(lost.funding.head(), List.of());
            long delayMs = headBuilds.stream()
                    .filter(build -> isReplacement(build, lost))
                    .mapToLong(build -> startTimesMs.getOrDefault(build.funding.build(), Long.MAX_VALUE) - killedAtMs)
                    .min()
                    .orElse(Long.MAX_VALUE);
            if (delayMs <= GOAL_MS) {
                delaysMs.add(delayMs);
            } else if (!isObsolete(lost.funding, log, killedAtMs + GOAL_MS)
                    && headBuilds.stream().noneMatch(build -> hasDecidedHead(build, lost, log))) {
                lateCount++;
            }
        }
        return List.of(FaultGoals.createGoalResult(
                "dead-worker",
                lateCount == 0 && !delaysMs.isEmpty(),
                "%d paths ran elsewhere at most %d ms after the kill; %d unrefuted paths did not within %d ms"
                        .formatted(
                                delaysMs.size(),
                                delaysMs.stream().max(Long::compare).orElse(0L),
                                lateCount,
                                GOAL_MS)));
    }

    /** Returns whether {@code build} outlives {@code lost} and agrees with all of its assumptions. */
    private static boolean isReplacement(BuildEvents build, BuildEvents lost) {
        return build.cancelCursor > lost.cancelCursor
                && !Objects.equals(build.funding.session(), lost.funding.session())
                && build.releasedCursor > lost.cancelCursor
                && Collections.disjoint(build.funding.assumesLanded(), lost.funding.assumesNotLanded())
                && Collections.disjoint(build.funding.assumesNotLanded(), lost.funding.assumesLanded());
    }

    /** Returns whether {@code build} failed before {@code lost} was cancelled, and its head's verdict only awaited a confirmation. */
    private static boolean hasDecidedHead(BuildEvents build, BuildEvents lost, EventIndex log) {
        return build.releasedCursor < lost.cancelCursor
                && log.getChange(lost.funding.head()).lastDeferralCursor < lost.cancelCursor
                && log.getChange(lost.funding.head()).hasFailedOn(build.funding.build());
    }

    /** Returns whether the head of {@code path} is final, or one of its assumptions is refuted, at {@code timeMs}. */
    private static boolean isObsolete(LogEvent.BuildFunded path, EventIndex log, long timeMs) {
        return log.getChange(path.head()).getStateAt(timeMs).isFinal()
                || path.assumesLanded().stream()
                        .map(id -> log.getChange(id).getStateAt(timeMs))
                        .anyMatch(state -> state.isFinal() && state != ChangeState.LANDED)
                || path.assumesNotLanded().stream()
                        .anyMatch(id -> log.getChange(id).getStateAt(timeMs) == ChangeState.LANDED);
    }
}
