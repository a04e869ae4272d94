package io.mergeq.coordinator.reporting;

import io.mergeq.api.BuildDetail;
import io.mergeq.api.QueueStatistics;
import io.mergeq.api.QueueStatistics.BudgetUse;
import io.mergeq.api.QueueStatistics.WaitCause;
import io.mergeq.api.QueueStatistics.WaitingTime;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.Run;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Computes statistics. The read copy's thread only copies references to immutable records. */
public final class StatisticsReporter {
    private final QueueService service;
    private final RecentOutcomes outcomes;
    private final SlotTimeSums slotTimes;

    private record StateCopy(List<ChangeSpec> changes, List<RunRecord> runs) {}

    public StatisticsReporter(QueueService service, RecentOutcomes outcomes, SlotTimeSums slotTimes) {
        this.service = service;
        this.outcomes = outcomes;
        this.slotTimes = slotTimes;
    }

    /** Covers the latest final changes. */
    public QueueStatistics computeStatistics() {
        List<OutcomeDigest> digests = outcomes.getDigests();
        long sinceMs = digests.size() < RecentOutcomes.MAX_COUNT
                ? 0
                : digests.get(0).summary().resolvedAtMs();
        return computeStatistics(new OutcomeSelection(digests, digests.size()), new TimeRange(sinceMs, Long.MAX_VALUE));
    }

    /** Covers the changes that became final in {@code range}. */
    public QueueStatistics computeStatistics(TimeRange range) {
        return computeStatistics(OutcomeSelection.readRange(service.getHistory(), range, outcomes.getDigests()), range);
    }

    private QueueStatistics computeStatistics(OutcomeSelection selection, TimeRange range) {
        StateCopy state = service.readCopy((queue, submissions) -> new StateCopy(
                        queue.getPendingChanges().stream()
                                .map(PendingChange::getSpec)
                                .toList(),
                        queue.getLedger().getRuns().stream().map(Run::getRecord).toList()))
                .join();
        List<OutcomeDigest> digests = selection.digests();
        List<OutcomeDigest> landed =
                digests.stream().filter(digest -> digest.sample().landed()).toList();
        LatencyStatistics latencies = new LatencyStatistics(
                landed.stream().map(OutcomeDigest::summary).toList(), selection);
        Map<BuildKind, Long> loggedTimesMs =
                slotTimes.computeTimesMs(service.getHistory(), service.getQueueName(), range);
        return new QueueStatistics(
                Math.toIntExact(selection.totalCount()),
                digests.size(),
                latencies.computeTotal(),
                latencies.computeHistory(),
                Stream.of(BuildKind.values())
                        .map(kind -> computeBudgetUse(
                                kind, state.runs(), computeBuildTimeMs(kind, selection, loggedTimesMs)))
                        .toList(),
                TargetStatistics.findContendedTargets(state.changes()),
                TargetStatistics.findFlakyTargets(landed, selection),
                computeWaitingTimes(landed),
                TargetStatistics.findCostlyTargets(selection),
                selection.scaleTotal(digests.stream()
                        .filter(digest -> !digest.allTargetsCauses().isEmpty())
                        .count()),
                TargetStatistics.findAllTargetsCauses(selection));
    }

    /** Events expire, and final changes lack some builds, so the greater of their sums is the better one. */
    private static long computeBuildTimeMs(
            BuildKind kind, OutcomeSelection selection, Map<BuildKind, Long> loggedTimesMs) {
        return Math.max(
                loggedTimesMs.getOrDefault(kind, 0L),
                selection.scaleTotal(selection.digests().stream()
                        .mapToLong(digest -> digest.buildTimesMs().getOrDefault(kind, 0L))
                        .sum()));
    }

    private static List<WaitingTime> computeWaitingTimes(List<OutcomeDigest> landed) {
        List<Map<WaitCause, Long>> timesMs = landed.stream()
                .map(OutcomeDigest::waitingTimesMs)
                .filter(times -> !times.isEmpty())
                .toList();
        return timesMs.isEmpty()
                ? List.of()
                : Stream.of(WaitCause.values())
                        .map(cause -> new WaitingTime(
                                cause,
                                timesMs.stream()
                                                .mapToLong(times -> times.getOrDefault(cause, 0L))
                                                .sum()
                                        / timesMs.size()))
                        .toList();
    }

    private static BudgetUse computeBudgetUse(BuildKind kind, List<RunRecord> runs, long buildTimeMs) {
        List<BuildState> states = runs.stream()
                .filter(run -> run.spec().kind() == kind)
                .map(RunRecord::state)
                .toList();
        return new BudgetUse(
                StatusMapper.convertEnum(kind, BuildDetail.Kind.class),
                Collections.frequency(states, BuildState.RUNNING),
                Collections.frequency(states, BuildState.CANCELLING),
                buildTimeMs);
    }
}
