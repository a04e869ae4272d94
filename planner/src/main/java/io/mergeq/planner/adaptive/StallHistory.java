package io.mergeq.planner.adaptive;

import io.mergeq.core.state.QueueView;

/** Remembers when a cause outside the changes last kept them from landing. That time makes no change late. */
final class StallHistory {
    private final QueueView queue;
    private boolean wasStalled;
    private long stalledUntilMs = Long.MIN_VALUE;

    StallHistory(QueueView queue) {
        this.queue = queue;
    }

    /** Must follow each transition. */
    void updateHistory() {
        boolean isStalled = queue.getAttribution().getOutage() != null
                || queue.getMainline().getBreakage() != null
                || queue.getMainline().getRemoteError() != null
                || queue.getLandingPause() != null;
        if (isStalled || wasStalled) {
            stalledUntilMs = queue.getTimeMs();
        }
        wasStalled = isStalled;
    }

    /** Returns since when {@code head} has waited without such a cause, as of {@code nowMs}. */
    long getWaitStartMs(Head head, long nowMs) {
        return wasStalled ? nowMs : Math.max(head.queuedAtMs, stalledUntilMs);
    }
}
