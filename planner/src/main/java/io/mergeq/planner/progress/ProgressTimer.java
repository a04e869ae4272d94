package io.mergeq.planner.progress;

import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.PassedBuild;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Measures for how long each change has been the <i>front</i> of its queue: the oldest change that has a {@linkplain
 * RootSearch root}. The time counts only while the queue can get a slot. It also runs on a follower, so that a failover
 * does not restart it.
 */
final class ProgressTimer {
    /** The timeout, in durations of the longest recent build. See journal/progress-guard.md. */
    static final int TIMEOUT_BUILD_COUNT = 24;

    static final long MIN_TIMEOUT_MS = 60_000;

    /** A review reads every change, so it runs only this often unless a change is overdue. */
    private static final int REVIEWS_PER_TIMEOUT = 32;

    /** A {@code change} that has been the front for {@code waitedMs}, and its {@code root}. */
    record OverdueChange(PendingChange change, PendingChange root, long waitedMs) {}

    private final QueueView queue;
    private final Map<ChangeId, Long> waitedMsById = new HashMap<>();

    /** The overdue changes of the latest review, and then the front that is not overdue. */
    private List<ChangeId> timedIds = List.of();

    private List<OverdueChange> overdueChanges = List.of();
    private long timeoutMs = MIN_TIMEOUT_MS;
    private long reviewedAtMs;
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
            if (event instanceof QueueEvent.ChangeResolved resolved) {
                waitedMsById.remove(resolved.outcome().spec().id());
            } else if (event instanceof MainlineEvent.ChangeHeld held && !RootSearch.isPolicyHold(held.reason())) {
                waitedMsById.remove(held.change());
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
     * @param isFrontOverdue whether the front is overdue at once
     */
    List<OverdueChange> listOverdueChanges(long nowMs, boolean isFrontOverdue) {
        if (isFrontOverdue
                || wasQueueEmpty
                || !overdueChanges.isEmpty()
                || nowMs >= Math.min(reviewedAtMs + getReviewIntervalMs(), getNextReviewAtMs())) {
            reviewChanges(nowMs, isFrontOverdue);
        }
        awaitedUntilMs = getNextReviewAtMs() == Long.MAX_VALUE ? nowMs : getNextReviewAtMs();
        return overdueChanges;
    }

    /** Returns when a change can become overdue without a further transition, or {@link Long#MAX_VALUE}. */
    long getNextReviewAtMs() {
        long delayMs = Math.min(remainingMs, isStale ? timeoutMs : Long.MAX_VALUE);
        return delayMs == Long.MAX_VALUE || queue.countPendingAndHeldChanges() == 0
                ? Long.MAX_VALUE
                : reviewedAtMs + delayMs;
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
        timeoutMs = Math.max(MIN_TIMEOUT_MS, TIMEOUT_BUILD_COUNT * estimateBuildDurationMs(nowMs));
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
            long waitedMs =
                    waitedMsById.merge(change.getId(), previousIds.contains(change.getId()) ? elapsedMs : 0, Long::sum);
            if (waitedMs < timeoutMs && !isFrontOverdue) {
                remainingMs = timeoutMs - waitedMs;
                return;
            }
            overdueChanges.add(new OverdueChange(change, root, waitedMs));
            if (!root.isFailureDeferred()) {
                return;
            }
            search.skipRoot(root);
        }
    }

    /** Returns no change while no build could run, or none could land. */
    private Queue<PendingChange> collectChanges() {
        Queue<PendingChange> changes = new PriorityQueue<>(PendingChange.ACCEPTANCE_ORDER);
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

    private long estimateBuildDurationMs(long nowMs) {
        queue.getLedger().getChargedBuilds().stream()
                .findFirst()
                .ifPresent(oldest -> maxBuildAgeMs =
                        Math.max(maxBuildAgeMs, nowMs - oldest.getSpec().fundedAtMs()));
        return queue.getAttribution().listRecentPasses().stream()
                .mapToLong(PassedBuild::durationMs)
                .max()
                .orElse(maxBuildAgeMs);
    }
}
