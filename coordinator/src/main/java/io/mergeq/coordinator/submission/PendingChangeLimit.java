package io.mergeq.coordinator.submission;

import com.google.common.collect.Lists;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.config.Limits;
import io.mergeq.coordinator.PendingLimits;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.HeapSizes;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Refuses new changes while the queue is full, in number, in estimated heap or by its {@link OverloadLimit}.
 * This saves the work for a request that the leader would refuse; only the leader knows all concurrent submissions.
 *
 * <p>Counting takes a linearizable read. To keep that round trip off most submissions, each read grants this
 * coordinator a small share of the free capacity for a short time.
 */
public final class PendingChangeLimit {
    private static final int SHARE_DIVISOR = 16;
    private static final long GRANT_DURATION_NANOS = Duration.ofSeconds(1).toNanos();

    private final QueueService service;
    private final int maxPendingCount;
    private final int maxTargetsPerChange;
    private final long maxPendingBytes;
    private final LongSupplier nanoClock;
    private final OverloadLimit overloadLimit = new OverloadLimit();
    private int grantedCount;
    private long grantedBytes;
    private long grantedAtNanos;

    /** The current limit, the free capacity, and the number of a request's ids that are not pending. */
    private record Capacity(int maxCount, int freeCount, long freeBytes, long absentIdCount) {}

    PendingChangeLimit(QueueService service, Limits limits, long maxPendingBytes, LongSupplier nanoClock) {
        this.service = service;
        this.maxPendingCount = limits.maxPendingChanges();
        this.maxTargetsPerChange = limits.maxTargetsPerChange();
        this.maxPendingBytes = maxPendingBytes;
        this.nanoClock = nanoClock;
    }

    public static PendingChangeLimit create(QueueService service, Limits limits) {
        return new PendingChangeLimit(
                service, limits, PendingLimits.create(limits).maxBytes(), System::nanoTime);
    }

    /** Throws {@link ErrorCode#QUEUE_FULL} unless the queue has capacity for those of {@code submissions} that are new. */
    public void admitSubmissions(List<Submission> submissions) {
        long byteCount = 0;
        for (Submission submission : InheritedTargets.expandSubmissions(service, submissions, maxTargetsPerChange)) {
            byteCount += HeapSizes.estimateBytes(submission)
                    + (long) HeapSizes.INDEXED_TARGET_BYTES
                            * submission.spec().targets().size();
        }
        admitChanges(
                Lists.transform(submissions, submission -> submission.spec().id()), byteCount);
    }

    /** Like {@link #admitSubmissions}, for a branch, whose size is unknown before its analysis. */
    public void admitBranch(ChangeId id) {
        admitChanges(List.of(id), 0);
    }

    private void admitChanges(List<ChangeId> ids, long byteCount) {
        long planningDelayMs = service.getPlanningDelayMs();
        if (!OverloadLimit.isPlannerBehind(planningDelayMs) && consumeGrant(ids.size(), byteCount)) {
            return;
        }
        Capacity capacity = service.readState(queue -> {
                    int pendingCount = queue.countPendingAndHeldChanges();
                    int maxCount = (int) Math.min(
                            maxPendingCount,
                            overloadLimit.updateLimit(
                                    planningDelayMs,
                                    pendingCount,
                                    queue.getLedger().getBudget(),
                                    nanoClock.getAsLong()));
                    int freeCount = Math.max(0, maxCount - pendingCount);
                    long freeBytes = maxPendingBytes - queue.estimatePendingBytes();
                    renewGrant((freeCount - ids.size()) / SHARE_DIVISOR, (freeBytes - byteCount) / SHARE_DIVISOR);
                    return new Capacity(
                            maxCount,
                            freeCount,
                            freeBytes,
                            ids.stream()
                                    .filter(id -> queue.findUndecidedChange(id) == null)
                                    .count());
                })
                .join();
        // A request that is larger than the free bytes is admitted, so that none is too large for an empty queue.
        long excessCount = capacity.absentIdCount() - (capacity.freeBytes() > 0 ? capacity.freeCount() : 0);
        if (excessCount > 0 && excessCount > countFinalChanges(ids)) {
            if (capacity.freeBytes() > 0 && capacity.maxCount() < maxPendingCount) {
                throw new ApiException(
                        ErrorCode.QUEUE_FULL,
                        "the cluster is overloaded, so the queue is limited to " + capacity.maxCount()
                                + " pending changes for now; planning is " + planningDelayMs + " ms behind");
            }
            PendingLimits limits = new PendingLimits(maxPendingCount, maxPendingBytes);
            throw new ApiException(
                    ErrorCode.QUEUE_FULL,
                    capacity.freeBytes() > 0 ? limits.describeCountLimit() : limits.describeByteLimit());
        }
    }

    private long countFinalChanges(List<ChangeId> ids) {
        return ids.stream()
                .filter(id -> service.getHistory().findChange(id) != null)
                .count();
    }

    private synchronized boolean consumeGrant(int count, long byteCount) {
        if (grantedCount < count
                || grantedBytes <= byteCount
                || nanoClock.getAsLong() - grantedAtNanos > GRANT_DURATION_NANOS) {
            return false;
        }
        grantedCount -= count;
        grantedBytes -= byteCount;
        return true;
    }

    private synchronized void renewGrant(int count, long byteCount) {
        grantedCount = count;
        grantedBytes = byteCount;
        grantedAtNanos = nanoClock.getAsLong();
    }
}
