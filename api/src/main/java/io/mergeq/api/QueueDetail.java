package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One queue, its settings and its size.
 *
 * @param repository absent for the cluster's own repository in a cluster that simulates builds
 * @param branch absent for the repository's default branch. With a {@code *}, the queue has no changes, and is the parent of other queues
 * @param parent the queue whose pattern matched {@code branch}
 * @param slotCount the slots that its builds hold
 * @param oldestAcceptedAtMs absent without pending changes
 * @param frozen true if the condition {@code paused} is caused by a freeze window; otherwise absent
 * @param conditions why it may not be landing changes; {@link QueueSummary} has the details
 */
public record QueueDetail(
        String name,
        @Nullable String repository,
        @Nullable String branch,
        @Nullable String parent,
        QueueOptions options,
        int pendingCount,
        long landedCount,
        long failedCount,
        long cancelledCount,
        int slotCount,
        @Nullable Long oldestAcceptedAtMs,
        @Nullable Boolean frozen,
        List<Condition> conditions) {
    /** A state that stops or slows a queue. */
    public enum Condition {
        PAUSED,
        UNCONFIRMED,
        MAINLINE_BROKEN,
        REMOTE_FAILING,
        OUTAGE,
        PROBLEM
    }

    public boolean hasPattern() {
        return branch != null && branch.contains("*");
    }

    public boolean hasActivity() {
        return pendingCount > 0 || slotCount > 0 || !conditions.isEmpty();
    }
}
