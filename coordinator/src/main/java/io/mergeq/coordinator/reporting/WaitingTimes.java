package io.mergeq.coordinator.reporting;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.mergeq.api.QueueStatistics.WaitCause;
import io.mergeq.coordinator.storage.ChangeFilter;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.Verdict;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Divides the latency of a landed change by cause.
 *
 * <p>With a slot for every path, the build with the right assumptions would start at the change's acceptance. So the time until that build started is a
 * cost of the budget, also while builds with other assumptions ran. So is the time by which the same wait delayed a dependency.
 */
final class WaitingTimes {
    /** A change usually lands directly after its last dependency, or in the same push. */
    private static final List<Integer> SEARCH_DEPTHS = List.of(4, 128);

    /** How many changes of a chain of dependencies are read to find the one that delayed the others. */
    private static final int MAX_CHAIN_LENGTH = 8;

    /**
     * When a change failed, or needed only its push.
     *
     * @param slotDelayMs how much earlier that could have been with a slot for every path
     */
    private record Readiness(long atMs, long slotDelayMs) {}

    private WaitingTimes() {}

    /** Returns times that add up to the latency, or none unless a build of the queue landed the change. */
    static Map<WaitCause, Long> computeTimesMs(HistoryReader history, long index, ChangeOutcome outcome) {
        BuildRecord landing = outcome.isLanded() ? findDecidingBuild(outcome) : null;
        if (landing == null) {
            return Map.of();
        }
        long passedAtMs = outcome.getEndMs(landing);
        RangeMap<Long, WaitCause> causes = classifyBuildTime(outcome, landing);
        FinalChangeSummary blocker = findBlocker(history, index, landing.spec(), passedAtMs);
        if (blocker != null) {
            Readiness readiness = computeReadiness(history, blocker, MAX_CHAIN_LENGTH);
            long unblockedAtMs = Math.max(passedAtMs, readiness.atMs());
            causes.put(Range.closedOpen(passedAtMs, unblockedAtMs), WaitCause.DEPENDENCIES);
            causes.put(
                    Range.closedOpen(Math.max(passedAtMs, unblockedAtMs - readiness.slotDelayMs()), unblockedAtMs),
                    WaitCause.DEPENDENCY_SLOTS);
        }
        return sumTimesMs(causes, outcome);
    }

    /** Returns the build that landed or failed the change, if the outcome has retained it. */
    private static @Nullable BuildRecord findDecidingBuild(ChangeOutcome outcome) {
        BuildId id = outcome.verdict() instanceof Verdict.Landed landed
                ? landed.build()
                : outcome.verdict() instanceof Verdict.Failed failed ? failed.build() : null;
        return outcome.builds().stream()
                .filter(build -> build.spec().id().equals(id))
                .findFirst()
                .orElse(null);
    }

    /** Assigns a cause to every instant, as if no dependency had outlasted {@code deciding}. */
    private static RangeMap<Long, WaitCause> classifyBuildTime(ChangeOutcome outcome, BuildRecord deciding) {
        // A later entry replaces the part of an earlier one that it overlaps.
        RangeMap<Long, WaitCause> causes = TreeRangeMap.create();
        causes.put(Range.all(), WaitCause.NO_BUILD);
        outcome.builds().forEach(build -> causes.put(getInterval(build, outcome), WaitCause.OTHER_BUILDS));
        causes.put(Range.lessThan(findRestartAtMs(outcome, deciding)), WaitCause.INVALIDATED_BUILDS);
        outcome.builds().stream()
                .filter(build -> build.result() == BuildResult.FAILED || build.result() == BuildResult.LOST)
                .filter(build -> !build.isContradicted())
                .forEach(build -> causes.put(getInterval(build, outcome), WaitCause.FAILED_BUILDS));
        causes.put(Range.lessThan(outcome.acceptedAtMs()), WaitCause.ADMISSION);
        causes.put(getInterval(deciding, outcome), WaitCause.LANDING_BUILD);
        causes.put(Range.atLeast(outcome.getEndMs(deciding)), WaitCause.PUSH_OR_PAUSE);
        return causes;
    }

    /** Returns when the first build after the last invalidated one started, or the acceptance if none was invalidated. */
    private static long findRestartAtMs(ChangeOutcome outcome, BuildRecord deciding) {
        long restartAtMs = outcome.acceptedAtMs();
        boolean followsInvalidation = false;
        for (BuildRecord build : outcome.builds()) {
            if (followsInvalidation
                    && build.spec().fundedAtMs() <= deciding.spec().fundedAtMs()) {
                restartAtMs = build.spec().fundedAtMs();
            }
            followsInvalidation = build.cancelReason() == CancelReason.INVALIDATED;
        }
        return restartAtMs;
    }

    private static Readiness computeReadiness(HistoryReader history, FinalChangeSummary change, int chainLength) {
        ChangeOutcome outcome =
                Objects.requireNonNull(history.findChange(change.id())).outcome();
        BuildRecord deciding = findDecidingBuild(outcome);
        if (deciding == null) {
            return new Readiness(outcome.resolvedAtMs(), 0);
        }
        long ownDelayMs = Maps.filterKeys(
                        sumTimesMs(classifyBuildTime(outcome, deciding), outcome), WaitCause::isBudgetCost)
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .sum();
        long endMs = outcome.getEndMs(deciding);
        FinalChangeSummary blocker = findBlocker(history, change.index(), deciding.spec(), endMs);
        Readiness earlier = new Readiness(endMs, ownDelayMs);
        if (blocker != null) {
            earlier = chainLength > 1
                    ? computeReadiness(history, blocker, chainLength - 1)
                    : new Readiness(blocker.resolvedAtMs(), ownDelayMs);
        }
        long readyAtMs = Math.max(endMs, earlier.atMs());
        long earliestAtMs = Math.max(endMs - ownDelayMs, earlier.atMs() - earlier.slotDelayMs());
        // A failure needs no push, but it may need further builds.
        return new Readiness(outcome.isLanded() ? readyAtMs : outcome.resolvedAtMs(), readyAtMs - earliestAtMs);
    }

    private static Map<WaitCause, Long> sumTimesMs(RangeMap<Long, WaitCause> causes, ChangeOutcome outcome) {
        Map<WaitCause, Long> timesMs = new EnumMap<>(WaitCause.class);
        causes.subRangeMap(Range.closedOpen(
                        outcome.acceptedAtMs() - outcome.spec().admissionDelayMs(), outcome.resolvedAtMs()))
                .asMapOfRanges()
                .forEach((range, cause) ->
                        timesMs.merge(cause, range.upperEndpoint() - range.lowerEndpoint(), Long::sum));
        return timesMs;
    }

    /** Returns when {@code build} held its slot, up to the verdict. */
    private static Range<Long> getInterval(BuildRecord build, ChangeOutcome outcome) {
        return Range.closedOpen(build.spec().fundedAtMs(), outcome.getEndMs(build));
    }

    /** Returns the dependency of {@code build} that became final last, if that was after {@code endMs}. */
    private static @Nullable FinalChangeSummary findBlocker(
            HistoryReader history, long index, BuildSpec build, long endMs) {
        if (build.assumesLanded().isEmpty() && build.assumesNotLanded().isEmpty()) {
            return null;
        }
        for (int depth : SEARCH_DEPTHS) {
            for (FinalChangeSummary earlier :
                    history.listChanges(ChangeFilter.ALL, index, depth).items()) {
                if (earlier.resolvedAtMs() <= endMs) {
                    return null;
                }
                if (containsChange(build.assumesLanded(), earlier)
                        || containsChange(build.assumesNotLanded(), earlier)) {
                    return earlier;
                }
            }
        }
        return null;
    }

    private static boolean containsChange(ChangeList list, FinalChangeSummary change) {
        return list instanceof ChangeList.Sequences sequences
                ? sequences.segments().stream().anyMatch(segment -> segment.contains(change.sequence()))
                : ((ChangeList.Ids) list).ids().contains(change.id());
    }
}
