package io.mergeq.coordinator.reporting;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.mergeq.api.QueueStatistics.WaitCause;
import io.mergeq.coordinator.storage.ChangeFilter;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.Verdict;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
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
    private static final int MAX_CHAIN_LENGTH = 128;

    /** Urgent changes are the first dependencies. */
    private static final int MAX_URGENT_DEPENDENCY_COUNT = 4;

    private static final int MAX_HELD_DEPENDENCY_COUNT = 16;
    private static final int MAX_EVENT_COUNT = 16;

    /**
     * When a change failed, or needed only its push.
     *
     * @param slotDelayMs how much earlier that could have been with a slot for every path
     */
    private record Readiness(long atMs, long slotDelayMs) {}

    /**
     * What a chain needs of one change whose deciding build ended at {@code endMs}.
     *
     * @param failedAtMs null if it landed
     * @param blocker the dependency that became final last, if that was after {@code endMs}
     * @param heldAtMs when the last dependency was held that the build assumed not to land, or 0
     */
    private record Link(
            long endMs,
            long slotDelayMs,
            @Nullable Long failedAtMs,
            @Nullable FinalChangeSummary blocker,
            long heldAtMs) {}

    private final HistoryReader history;

    /** By the change's index. The chains of neighboring changes overlap, so each link is read once. */
    private final Cache<Long, Link> links =
            CacheBuilder.newBuilder().maximumSize(16L * MAX_CHAIN_LENGTH).build();

    WaitingTimes(HistoryReader history) {
        this.history = history;
    }

    /** Returns times that add up to the latency, or none unless a build of the queue landed the change. */
    Map<WaitCause, Long> computeTimesMs(long index, ChangeOutcome outcome) {
        BuildRecord landing = outcome.isLanded() ? findDecidingBuild(outcome) : null;
        if (landing == null) {
            return Map.of();
        }
        long passedAtMs = outcome.getEndMs(landing);
        RangeMap<Long, WaitCause> causes = classifyBuildTime(outcome, landing);
        Readiness dependencies = computeDependencyReadiness(
                links.asMap().computeIfAbsent(index, unused -> createLink(index, outcome)), MAX_CHAIN_LENGTH);
        long unblockedAtMs = Math.max(passedAtMs, dependencies.atMs());
        causes.put(Range.closedOpen(passedAtMs, unblockedAtMs), WaitCause.DEPENDENCIES);
        causes.put(
                Range.closedOpen(Math.max(passedAtMs, unblockedAtMs - dependencies.slotDelayMs()), unblockedAtMs),
                WaitCause.DEPENDENCY_SLOTS);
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
    private RangeMap<Long, WaitCause> classifyBuildTime(ChangeOutcome outcome, BuildRecord deciding) {
        // A later entry replaces the part of an earlier one that it overlaps.
        RangeMap<Long, WaitCause> causes = TreeRangeMap.create();
        causes.put(Range.all(), WaitCause.NO_BUILD);
        outcome.builds().forEach(build -> causes.put(getInterval(build, outcome), WaitCause.OTHER_BUILDS));
        causes.put(Range.lessThan(findRestartAtMs(outcome, deciding)), WaitCause.HOLD_OR_DIRECT_PUSH);
        outcome.builds().stream()
                .filter(build -> build.result() == BuildResult.FAILED || build.result() == BuildResult.LOST)
                .filter(build -> !build.isContradicted())
                .forEach(build -> causes.put(getInterval(build, outcome), WaitCause.FAILED_BUILDS));
        findReorderedInterval(outcome, deciding).ifPresent(interval -> causes.put(interval, WaitCause.REORDERING));
        long releasedAtMs = outcome.resolvedAtMs();
        for (LoggedEvent logged : history.listChangeEvents(outcome.spec().id(), MAX_EVENT_COUNT)) {
            if (logged.event() instanceof MainlineEvent.ChangeReleased) {
                releasedAtMs = logged.timeMs();
            } else if (logged.event() instanceof MainlineEvent.ChangeHeld held
                    && !held.reason().isPlannerHold()) {
                causes.put(
                        Range.closedOpen(Math.min(logged.timeMs(), releasedAtMs), releasedAtMs),
                        WaitCause.HOLD_OR_DIRECT_PUSH);
            }
        }
        causes.put(Range.lessThan(outcome.acceptedAtMs()), WaitCause.ADMISSION);
        causes.put(getInterval(deciding, outcome), WaitCause.LANDING_BUILD);
        causes.put(Range.atLeast(outcome.getEndMs(deciding)), WaitCause.PUSH_OR_PAUSE);
        return causes;
    }

    /**
     * Returns the time from the start of the first passed build until an urgency gave the change other dependencies. {@code deciding} could not
     * have started in that time with any budget.
     */
    private Optional<Range<Long>> findReorderedInterval(ChangeOutcome outcome, BuildRecord deciding) {
        long fundedAtMs = deciding.spec().fundedAtMs();
        return outcome.builds().stream()
                .filter(build -> build.result() == BuildResult.PASSED && outcome.getEndMs(build) <= fundedAtMs)
                .findFirst()
                .flatMap(pass -> Stream.concat(
                                Stream.of(outcome.spec().id()),
                                deciding
                                        .spec()
                                        .assumesLanded()
                                        .listFirstIds(history, MAX_URGENT_DEPENDENCY_COUNT)
                                        .stream())
                        .flatMap(id -> history.listChangeEvents(id, MAX_EVENT_COUNT).stream())
                        .filter(logged -> logged.event() instanceof QueueEvent.ControlApplied)
                        .map(LoggedEvent::timeMs)
                        .filter(timeMs -> outcome.getEndMs(pass) <= timeMs && timeMs <= fundedAtMs)
                        .max(Comparator.naturalOrder())
                        .map(timeMs -> Range.closedOpen(pass.spec().fundedAtMs(), timeMs)));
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

    /** Returns when the last dependency of {@code link} became ready or was held. The time is 0 if none outlasted its build. */
    private Readiness computeDependencyReadiness(Link link, int chainLength) {
        FinalChangeSummary blocker = link.blocker();
        Readiness readiness = new Readiness(0, 0);
        if (blocker != null) {
            readiness =
                    chainLength > 0 ? computeReadiness(blocker, chainLength) : new Readiness(blocker.resolvedAtMs(), 0);
        }
        return link.heldAtMs() > readiness.atMs() ? new Readiness(link.heldAtMs(), 0) : readiness;
    }

    private Readiness computeReadiness(FinalChangeSummary change, int chainLength) {
        Link link = links.asMap()
                .computeIfAbsent(
                        change.index(),
                        index -> createLink(
                                index,
                                Objects.requireNonNull(history.findChange(change.id()))
                                        .outcome()));
        Readiness earlier = computeDependencyReadiness(link, chainLength - 1);
        long readyAtMs = Math.max(link.endMs(), earlier.atMs());
        long earliestAtMs = Math.max(link.endMs() - link.slotDelayMs(), earlier.atMs() - earlier.slotDelayMs());
        // A failure needs no push, but it may need further builds.
        return new Readiness(Objects.requireNonNullElse(link.failedAtMs(), readyAtMs), readyAtMs - earliestAtMs);
    }

    private Link createLink(long index, ChangeOutcome outcome) {
        BuildRecord deciding = findDecidingBuild(outcome);
        if (deciding == null) {
            return new Link(outcome.resolvedAtMs(), 0, null, null, 0);
        }
        long endMs = outcome.getEndMs(deciding);
        return new Link(
                endMs,
                Maps.filterKeys(sumTimesMs(classifyBuildTime(outcome, deciding), outcome), WaitCause::isBudgetCost)
                        .values()
                        .stream()
                        .mapToLong(Long::longValue)
                        .sum(),
                outcome.isLanded() ? null : outcome.resolvedAtMs(),
                findBlocker(index, deciding.spec(), endMs),
                endMs == outcome.resolvedAtMs()
                        ? 0
                        : findLastHoldMs(deciding.spec().assumesNotLanded(), outcome.resolvedAtMs()));
    }

    private long findLastHoldMs(ChangeList changes, long maxTimeMs) {
        return changes.listFirstIds(history, MAX_HELD_DEPENDENCY_COUNT).stream()
                .flatMap(id -> history.listChangeEvents(id, MAX_EVENT_COUNT).stream())
                .filter(logged -> logged.event() instanceof MainlineEvent.ChangeHeld && logged.timeMs() <= maxTimeMs)
                .mapToLong(LoggedEvent::timeMs)
                .max()
                .orElse(0);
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
    private @Nullable FinalChangeSummary findBlocker(long index, BuildSpec build, long endMs) {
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
