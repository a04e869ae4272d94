package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.ChangeId;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Refuses new changes while the queue is full. Concurrent submissions can exceed the limit by their number.
 *
 * <p>Counting takes a linearizable read. To keep that round trip off most submissions, each read grants this
 * coordinator a small share of the free capacity for a short time.
 */
final class PendingChangeLimit {
    private static final int SHARE_DIVISOR = 16;
    private static final long GRANT_DURATION_NANOS = Duration.ofSeconds(1).toNanos();

    private final QueueService service;
    private final int maxPendingCount;
    private final LongSupplier nanoClock;
    private int grantedCount;
    private long grantedAtNanos;

    PendingChangeLimit(QueueService service, int maxPendingCount, LongSupplier nanoClock) {
        this.service = service;
        this.maxPendingCount = maxPendingCount;
        this.nanoClock = nanoClock;
    }

    /** Throws {@link ErrorCode#QUEUE_FULL} unless the queue has capacity for those of {@code ids} that are new. */
    void admitChanges(List<ChangeId> ids) {
        if (consumeGrant(ids.size())) {
            return;
        }
        long excessCount = service.readState(queue -> {
                    int freeCount = Math.max(
                            0,
                            maxPendingCount - queue.getPendingAndHeldChanges().size());
                    renewGrant((freeCount - ids.size()) / SHARE_DIVISOR);
                    return ids.stream()
                                    .filter(id -> queue.findUndecidedChange(id) == null)
                                    .count()
                            - freeCount;
                })
                .join();
        if (excessCount > 0 && excessCount > countFinalChanges(ids)) {
            throw new ApiException(
                    ErrorCode.QUEUE_FULL, "the queue is at its limit of " + maxPendingCount + " pending changes");
        }
    }

    private long countFinalChanges(List<ChangeId> ids) {
        return ids.stream()
                .filter(id -> service.getHistory().findChange(id) != null)
                .count();
    }

    private synchronized boolean consumeGrant(int count) {
        if (grantedCount < count || nanoClock.getAsLong() - grantedAtNanos > GRANT_DURATION_NANOS) {
            return false;
        }
        grantedCount -= count;
        return true;
    }

    private synchronized void renewGrant(int count) {
        grantedCount = count;
        grantedAtNanos = nanoClock.getAsLong();
    }
}
