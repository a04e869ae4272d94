package io.mergeq.planner.progress;

import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.PassedBuild;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Measures for how long each change has been the <i>front</i> of its queue: the oldest urgent, or else the oldest, change that has a {@linkplain
 * RootSearch root}. The time counts only while the queue can get a slot. It also runs on a follower, so that a failover
 * does not restart it.
 */
final class ProgressTimer {
    /** The timeout, in build durations. See journal/progress-guard.md. */
    static final int TIMEOUT_BUILD_COUNT = 24;

    /** The timeout while the queue has no event and no build, although a slot is free. */
    static final int IDLE_TIMEOUT_BUILD_COUNT = 1;

    /** The timeout also allows for this many builds like the slowest one that has run during the wait. */
    private static final int SLOW_BUILD_COUNT = 4;

    /** The guard never takes a slot from an urgent change. */
    private static final Comparator<PendingChange> FRONT_ORDER = Comparator.comparing(
                    (PendingChange change) -> !change.isUrgent())
            .thenComparing(PendingChange.ACCEPTANCE_ORDER);

    static final long MIN_TIMEOUT_MS = 60_000;

    /** A change goes behind all others when it is released, so each hold lets it wait for further verdicts. */
    private static final int MAX_HOLD_COUNT = 3;

    /** The rank of the recent passes whose duration is the unit of the timeouts. */
    private static final double DURATION_QUANTILE = 0.9;

    /** A review reads every change, so it runs only this often unless a change is overdue. */
    private static final int REVIEWS_PER_TIMEOUT = 32;

    record OverdueChange(PendingChange change, PendingChange root) {}

    private static final class Wait {
        private long elapsedMs;

        /** The longest time for which a build has run during this wait. */
        private long maxBuildAgeMs;

        private int holdCount;
        private boolean isOverdue;
    }

    private final QueueView queue;
    private final Map<ChangeId, Wait> waitsById = new HashMap<>();

    /** The overdue changes of the latest review, and then the front that is not overdue. */
    private List<ChangeId> timedIds = List.of();

    private List<OverdueChange> overdueChanges = List.of();
    private long timeoutMs = MIN_TIMEOUT_MS;
    private long buildDurationMs;
    private long reviewedAtMs;
    private long idleDueAtMs = Long.MAX_VALUE;
    private long remainingMs = Long.MAX_VALUE;

    /** The longest time for which a build has run, which stands for a duration until one has passed. */
    private long maxBuildAgeMs;

    /** Until this time, a silence is that of a leader which waits for the timeout. A longer one is downtime. */
    private long awaitedUntilMs = Long.MIN_VALUE;

    private boolean isStale = true;
    private boolean wasQueueEmpty = true;

    ProgressTimer(QueueView queue) {
        this.queue = queue;
        this.reviewedAtMs = queue.getTimeMs() - getReviewIntervalMs();
    }

    void observeTransition(Transition transition) {
        for (QueueEvent event : transition.events()) {
            isStale = true;
            idleDueAtMs = Long.MAX_VALUE;
            if (event instanceof QueueEvent.ChangeResolved resolved) {
                observeVerdict(resolved.outcome());
            } else if (event instanceof MainlineEvent.ChangeHeld held) {
                observeHold(held);
            } else if (event instanceof QueueEvent.BuildFinished finished) {
                maxBuildAgeMs = Math.max(
                        maxBuildAgeMs, transition.timeMs() - finished.build().fundedAtMs());
            }
        }
        if (transition.timeMs() >= reviewedAtMs + getReviewIntervalMs()) {
            reviewChanges(transition.timeMs(), false);
        }
    }

    /**
     * Returns the overdue changes, oldest first. The root of each but the last has a deferred failure.
     *
     * @param isPolicyFailing makes the front overdue at once
     * @param isIdle whether the queue has no build and a free slot, and the policy proposes no build
     */
    List<OverdueChange> listOverdueChanges(long nowMs, boolean isPolicyFailing, boolean isIdle) {
        boolean isIdleTimeout = isIdle && nowMs >= idleDueAtMs;
        boolean isFrontOverdue = isPolicyFailing || isIdleTimeout;
        if (isFrontOverdue
                || wasQueueEmpty
                || !overdueChanges.isEmpty()
                || nowMs >= Math.min(reviewedAtMs + getReviewIntervalMs(), getNextReviewAtMs())) {
            reviewChanges(nowMs, isFrontOverdue);
        }
        if (!isIdle || (timedIds.isEmpty() && !isStale)) {
            idleDueAtMs = Long.MAX_VALUE;
        } else if (isIdleTimeout || idleDueAtMs == Long.MAX_VALUE) {
            idleDueAtMs = nowMs + getIdleTimeoutMs();
        }
        awaitedUntilMs = getNextReviewAtMs() == Long.MAX_VALUE ? nowMs : getNextReviewAtMs();
        return overdueChanges;
    }

    /** Returns when a change can become overdue without a further transition, or {@link Long#MAX_VALUE}. */
    long getNextReviewAtMs() {
        long delayMs = Math.min(remainingMs, isStale ? timeoutMs : Long.MAX_VALUE);
        return delayMs == Long.MAX_VALUE || queue.countPendingAndHeldChanges() == 0
                ? Long.MAX_VALUE
                : Math.min(idleDueAtMs, reviewedAtMs + delayMs);
    }

    /** The verdict of a dependency is progress, unless the policy keeps giving the front new ones. */
    private void observeVerdict(ChangeOutcome outcome) {
        waitsById.remove(outcome.spec().id());
        for (ChangeId id : timedIds) {
            PendingChange change = queue.findPendingChange(id);
            Wait wait = waitsById.get(id);
            if (change != null
                    && wait != null
                    && wait.holdCount <= MAX_HOLD_COUNT
                    && outcome.sequence() < change.getSequence()
                    && !change.getSpec().getSharedTargets(outcome.spec()).isEmpty()) {
                wait.elapsedMs = 0;
            }
        }
    }

    private void observeHold(MainlineEvent.ChangeHeld held) {
        Wait wait = waitsById.get(held.change());
        if (!RootSearch.isPolicyHold(held.reason())) {
            waitsById.remove(held.change());
        } else if (wait != null) {
            wait.holdCount++;
        }
    }

    private long getIdleTimeoutMs() {
        return Math.max(MIN_TIMEOUT_MS, IDLE_TIMEOUT_BUILD_COUNT * buildDurationMs);
    }

    private long getReviewIntervalMs() {
        return timeoutMs / REVIEWS_PER_TIMEOUT;
    }

    private void reviewChanges(long nowMs, boolean isFrontOverdue) {
        long gapMs = Math.max(0, nowMs - reviewedAtMs);
        long elapsedMs =
                nowMs - getReviewIntervalMs() <= awaitedUntilMs ? gapMs : Math.min(gapMs, 2 * getReviewIntervalMs());
        List<ChangeId> previousIds = timedIds;
        reviewedAtMs += gapMs;
        isStale = false;
        wasQueueEmpty = queue.countPendingAndHeldChanges() == 0;
        buildDurationMs = estimateBuildDurationMs(nowMs);
        timeoutMs = Math.max(MIN_TIMEOUT_MS, TIMEOUT_BUILD_COUNT * buildDurationMs);
        remainingMs = Long.MAX_VALUE;
        timedIds = new ArrayList<>();
        overdueChanges = new ArrayList<>();
        RootSearch search = new RootSearch(queue);
        Queue<PendingChange> changes = collectChanges();
        while (!changes.isEmpty()) {
            PendingChange change = changes.remove();
            PendingChange root = search.findRoot(change);
            if (root == null) {
                continue;
            }
            timedIds.add(change.getId());
            Wait wait = waitsById.computeIfAbsent(change.getId(), unused -> new Wait());
            wait.elapsedMs += previousIds.contains(change.getId()) ? elapsedMs : 0;
            wait.maxBuildAgeMs = Math.max(wait.maxBuildAgeMs, getOldestBuildAgeMs(nowMs));
            long changeTimeoutMs = Math.max(timeoutMs, SLOW_BUILD_COUNT * wait.maxBuildAgeMs);
            wait.isOverdue |= wait.elapsedMs >= changeTimeoutMs || isFrontOverdue;
            if (!wait.isOverdue) {
                remainingMs = changeTimeoutMs - wait.elapsedMs;
                return;
            }
            overdueChanges.add(new OverdueChange(change, root));
            if (!root.isFailureDeferred()) {
                return;
            }
            search.skipRoot(root);
        }
    }

    /** Returns no change while no build could run, or none could land. */
    private Queue<PendingChange> collectChanges() {
        Queue<PendingChange> changes = new PriorityQueue<>(FRONT_ORDER);
        SlotLedger ledger = queue.getLedger();
        if (!ledger.isFundingPaused()
                && ledger.getBudget() > 0
                && ledger.getFreeSlotCount() + ledger.countChargedSlots() > 0
                && queue.getMainline().getRemoteError() == null) {
            changes.addAll(queue.getPendingChanges());
            changes.addAll(queue.getMainline().getHeldChanges());
        }
        return changes;
    }

    private long getOldestBuildAgeMs(long nowMs) {
        return queue.getLedger().getChargedBuilds().stream()
                .findFirst()
                .map(oldest -> nowMs - oldest.getSpec().fundedAtMs())
                .orElse(0L);
    }

    private long estimateBuildDurationMs(long nowMs) {
        maxBuildAgeMs = Math.max(maxBuildAgeMs, getOldestBuildAgeMs(nowMs));
        long[] durationsMs = queue.getAttribution().listRecentPasses().stream()
                .mapToLong(PassedBuild::durationMs)
                .sorted()
                .toArray();
        return durationsMs.length == 0 ? maxBuildAgeMs : durationsMs[(int) (DURATION_QUANTILE * durationsMs.length)];
    }
}
