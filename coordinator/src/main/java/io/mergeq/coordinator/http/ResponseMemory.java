package io.mergeq.coordinator.http;

import com.google.common.primitives.Ints;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import java.util.concurrent.Semaphore;

/** Bounds the sum of the large responses that clients are still reading. A small response is never refused. */
final class ResponseMemory {
    /** A larger response may not fit the socket's buffer, so that its write blocks on a slow client. */
    static final int MAX_SMALL_RESPONSE_BYTES = 32 << 10;

    private final int maxByteCount;
    private final Semaphore freeBytes;

    /** Releases its bytes when it is closed. */
    interface Reservation extends AutoCloseable {
        @Override
        void close();
    }

    ResponseMemory() {
        this(Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 8));
    }

    ResponseMemory(int maxByteCount) {
        this.maxByteCount = maxByteCount;
        this.freeBytes = new Semaphore(maxByteCount);
    }

    /** Throws {@link ErrorCode#OVERLOADED} if {@code byteCount} does not fit. */
    Reservation reserveBytes(int byteCount) {
        int chargedCount = byteCount <= MAX_SMALL_RESPONSE_BYTES ? 0 : Math.min(byteCount, maxByteCount);
        if (!freeBytes.tryAcquire(chargedCount)) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "the coordinator is at its limit of " + maxByteCount + " bytes of responses in flight");
        }
        return () -> freeBytes.release(chargedCount);
    }
}
