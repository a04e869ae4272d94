package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the requests of one kind that are in flight. An excess throws {@link ErrorCode#OVERLOADED}. */
final class RequestLimit {
    private final int maxCount;
    private final Semaphore permits;
    private final String refusal;

    RequestLimit(int maxCount, String kind) {
        this.maxCount = maxCount;
        permits = new Semaphore(maxCount);
        refusal = "the coordinator is at its limit of " + maxCount + " " + kind + " in flight";
    }

    void acquirePermit() {
        if (!permits.tryAcquire()) {
            throw new ApiException(ErrorCode.OVERLOADED, refusal);
        }
    }

    int countRequests() {
        return maxCount - permits.availablePermits();
    }

    void releasePermit() {
        permits.release();
    }

    /** Holds a permit until the future of {@code operation} completes. */
    <T> CompletableFuture<T> runWithPermit(Supplier<CompletableFuture<T>> operation) {
        acquirePermit();
        return CompletableFuture.completedFuture(operation)
                .thenCompose(Supplier::get)
                .whenComplete((result, failure) -> releasePermit());
    }
}
