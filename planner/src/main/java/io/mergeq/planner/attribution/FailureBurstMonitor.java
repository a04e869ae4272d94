package io.mergeq.planner.attribution;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Discards the failures of unrelated builds that started at different times and ended together, without a pass among them. A defect
 * fails a build some time after its start, so such a burst has an external cause, such as the loss of a CI's runners.
 *
 * <p>{@link OutageScan} ignores the times of the results, and so needs more failures than a small queue has running builds.
 *
 * <p>On the team's CI, which reports a lost runner as a failure and names no machine, two failures can be a burst, even of one change.
 */
final class FailureBurstMonitor implements Monitor {
    /** The longest time between the first and the last result of a burst, and the least time between two distinct starts. */
    private static final long BURST_DURATION_MS = 2_000;

    private static final int MIN_INDEPENDENT_FAILURES = 5;
    private static final int MIN_DISTINCT_STARTS = 3;
    private static final int MAX_RECENT_FAILURES = 1_000;

    private final FailureIndex failures;

    /** The failures since the latest pass and within {@link #BURST_DURATION_MS} of the latest result, in completion order. */
    private final Deque<BuildFailure> recentFailures = new ArrayDeque<>();

    /** The builds of detected bursts, until none of them is left to discard. */
    private final Set<BuildId> burstBuilds = new HashSet<>();

    private final CoincidenceHistory ciCoincidences = new CoincidenceHistory();
    private boolean isStale;

    FailureBurstMonitor(FailureIndex failures) {
        this.failures = failures;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.getRecord().result() == BuildResult.PASSED) {
            recentFailures.clear();
        } else if (failure != null && !build.isCheck() && BuildFailure.hasFailedCommand(build)) {
            recentFailures.addLast(failure);
            while (recentFailures.size() > MAX_RECENT_FAILURES
                    || failure.getFinishedAtMs() - recentFailures.getFirst().getFinishedAtMs() > BURST_DURATION_MS) {
                recentFailures.removeFirst();
            }
            isStale = true;
            if (ranOnTeamCi(failure)) {
                detectCiBurst(failure.getFinishedAtMs());
            }
        }
    }

    @Override
    public void proposeCommands(Round round) {
        if (isStale && isBurst()) {
            recentFailures.forEach(failure -> burstBuilds.add(failure.getId()));
        }
        isStale = false;
        if (!burstBuilds.isEmpty() && !failures.discardFailures(round, this::isDiscardable)) {
            burstBuilds.clear();
        }
    }

    /** The limit lets a defect fail even if all its builds end in bursts, as when it crashes the runners. */
    private boolean isDiscardable(BuildFailure failure) {
        return burstBuilds.contains(failure.getId())
                && BuildFailure.countDiscardedFailures(failure.build().getHead()) < OutageMonitor.MAX_PARTIAL_DISCARDS;
    }

    private void detectCiBurst(long timeMs) {
        List<BuildFailure> ciFailures =
                recentFailures.stream().filter(FailureBurstMonitor::ranOnTeamCi).toList();
        int startCount = countDistinctStarts(
                ciFailures.stream().map(BuildFailure::getStartedAtMs).collect(Collectors.toCollection(TreeSet::new)));
        ciCoincidences.recordFailure(timeMs, startCount, /* isFirst= */ ciFailures.size() == 1);
        if (ciCoincidences.isRareSize(startCount)) {
            ciFailures.forEach(failure -> burstBuilds.add(failure.getId()));
        }
    }

    private static boolean ranOnTeamCi(BuildFailure failure) {
        return failure.build().getSpec().session().equals(SessionId.NONE);
    }

    private boolean isBurst() {
        if (recentFailures.size() < MIN_INDEPENDENT_FAILURES) {
            return false;
        }
        Set<ChangeId> claimedSuspects = new HashSet<>();
        NavigableSet<Long> startTimesMs = new TreeSet<>();
        int independentCount = 0;
        for (BuildFailure failure : recentFailures) {
            List<ChangeId> suspects = FailureSuspects.listSuspects(failure);
            if (Collections.disjoint(claimedSuspects, suspects)) {
                claimedSuspects.addAll(suspects);
                startTimesMs.add(failure.getStartedAtMs());
                independentCount++;
            }
        }
        return independentCount >= MIN_INDEPENDENT_FAILURES && countDistinctStarts(startTimesMs) >= MIN_DISTINCT_STARTS;
    }

    private static int countDistinctStarts(NavigableSet<Long> startTimesMs) {
        int startCount = 0;
        for (Long timeMs = startTimesMs.first();
                timeMs != null;
                timeMs = startTimesMs.higher(timeMs + BURST_DURATION_MS)) {
            startCount++;
        }
        return startCount;
    }
}
