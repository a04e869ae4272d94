package io.mergeq.coordinator.reporting;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.mergeq.api.QueueStatistics.WaitCause;
import io.mergeq.coordinator.storage.ChangeFilter;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.Verdict;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Divides the latency of a landed change by cause. */
final class WaitingTimes {
    /** A change usually lands directly after its last dependency, or in the same push. */
    private static final List<Integer> SEARCH_DEPTHS = List.of(4, 128);

    private WaitingTimes() {}

    /** Returns times that add up to the latency, or none unless a build of the queue landed the change. */
    static Map<WaitCause, Long> computeTimesMs(HistoryReader history, long index, ChangeOutcome outcome) {
        BuildRecord landing = outcome.builds().stream()
                .filter(build -> outcome.verdict() instanceof Verdict.Landed landed
                        && build.spec().id().equals(landed.build()))
                .findFirst()
                .orElse(null);
        if (landing == null) {
            return Map.of();
        }
        Range<Long> landingInterval = getInterval(landing, outcome);
        long passedAtMs = landingInterval.upperEndpoint();
        // A later entry replaces the part of an earlier one that it overlaps.
        RangeMap<Long, WaitCause> causes = TreeRangeMap.create();
        causes.put(Range.lessThan(passedAtMs), WaitCause.NO_BUILD);
        causes.put(Range.atLeast(passedAtMs), WaitCause.PUSH_OR_PAUSE);
        outcome.builds().forEach(build -> causes.put(getInterval(build, outcome), WaitCause.OTHER_BUILDS));
        outcome.builds().stream()
                .filter(build -> build.result() == BuildResult.FAILED || build.result() == BuildResult.LOST)
                .forEach(build -> causes.put(getInterval(build, outcome), WaitCause.FAILED_BUILDS));
        causes.put(
                Range.closedOpen(passedAtMs, findUnblockedAtMs(history, index, landing.spec(), passedAtMs)),
                WaitCause.DEPENDENCIES);
        causes.put(landingInterval, WaitCause.LANDING_BUILD);

        Map<WaitCause, Long> timesMs = new EnumMap<>(WaitCause.class);
        causes.subRangeMap(Range.closedOpen(
                        outcome.acceptedAtMs() - outcome.spec().admissionDelayMs(), outcome.resolvedAtMs()))
                .asMapOfRanges()
                .forEach((range, cause) ->
                        timesMs.merge(cause, range.upperEndpoint() - range.lowerEndpoint(), Long::sum));
        return timesMs;
    }

    /** Returns when {@code build} held its slot, up to the verdict. */
    static Range<Long> getInterval(BuildRecord build, ChangeOutcome outcome) {
        BuildCompletion completion = build.completion();
        return Range.closedOpen(
                build.spec().fundedAtMs(), completion == null ? outcome.resolvedAtMs() : completion.finishedAtMs());
    }

    /** Returns the time for which the runs of {@code build} held slots, up to the verdict. */
    static long computeSlotTimeMs(BuildRecord build, ChangeOutcome outcome) {
        Range<Long> interval = getInterval(build, outcome);
        return build.jobs().isEmpty()
                ? interval.upperEndpoint() - interval.lowerEndpoint()
                : build.jobs().stream()
                        .mapToLong(job -> job.computeSlotTimeMs(interval.upperEndpoint()))
                        .sum();
    }

    /** Returns when the last dependency of {@code build} became final, or {@code passedAtMs} if that is later. */
    private static long findUnblockedAtMs(HistoryReader history, long index, BuildSpec build, long passedAtMs) {
        if (build.assumesLanded().isEmpty() && build.assumesNotLanded().isEmpty()) {
            return passedAtMs;
        }
        for (int depth : SEARCH_DEPTHS) {
            for (FinalChangeSummary earlier :
                    history.listChanges(ChangeFilter.ALL, index, depth).items()) {
                if (earlier.resolvedAtMs() <= passedAtMs
                        || containsChange(build.assumesLanded(), earlier)
                        || containsChange(build.assumesNotLanded(), earlier)) {
                    return Math.max(passedAtMs, earlier.resolvedAtMs());
                }
            }
        }
        return passedAtMs;
    }

    private static boolean containsChange(ChangeList list, FinalChangeSummary change) {
        return list instanceof ChangeList.Sequences sequences
                ? sequences.segments().stream().anyMatch(segment -> segment.contains(change.sequence()))
                : ((ChangeList.Ids) list).ids().contains(change.id());
    }
}
