package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.ChangeId;
import java.time.Duration;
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

    /** Throws {@link ErrorCode#QUEUE_FULL} if the queue is full, unless {@code id} was already accepted. */
    void admitChange(ChangeId id) {
        if (consumeGrant()) {
            return;
        }
        boolean admitted = service.readState((queue, planner) -> {
                    int freeCount = maxPendingCount - queue.getPendingChanges().size();
                    renewGrant(freeCount / SHARE_DIVISOR);
                    return freeCount > 0 || queue.findPendingChange(id) != null;
                })
                .join();
        if (!admitted && service.getHistory().findChange(id) == null) {
            throw new ApiException(
                    ErrorCode.QUEUE_FULL, "the queue is at its limit of " + maxPendingCount + " pending changes");
        }
    }

    private synchronized boolean consumeGrant() {
        if (grantedCount <= 0 || nanoClock.getAsLong() - grantedAtNanos > GRANT_DURATION_NANOS) {
            return false;
        }
        grantedCount--;
        return true;
    }

    private synchronized void renewGrant(int count) {
        grantedCount = count;
        grantedAtNanos = nanoClock.getAsLong();
    }
}
