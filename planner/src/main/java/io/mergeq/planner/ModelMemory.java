package io.mergeq.planner;

import io.mergeq.core.model.QueueName;
import java.util.HashMap;
import java.util.Map;

/**
 * The one limit on the heap that the planners of all queues use for their models. A planner asks its {@link Account} before it models a
 * change, and a change that does not fit waits outside the model. It is confined to the planners' thread.
 *
 * <p>A queue may use as much as remains unused of the common part, so busy queues converge to equal shares as their changes leave, and none
 * has to give anything back. The rest is a reserve, from which each queue gets a small model while others hold the common part.
 * See journal/planner-memory.md.
 */
public final class ModelMemory {
    private static final long DEFAULT_HEAP_BYTES = 2L << 30;

    /** Pending changes get half of the heap. The remainder is for requests in flight, the history buffer and the collector. */
    private static final double HEAP_SHARE = 0.2;

    private static final double COMMON_SHARE = 0.75;
    private static final double RESERVE_DIVISOR = 64;

    private final long maxBytes;
    private final Map<QueueName, Account> accounts = new HashMap<>();
    private long totalBytes;

    public ModelMemory(long heapBytes) {
        this.maxBytes = (long) (HEAP_SHARE * heapBytes);
    }

    /** Returns the memory of a coordinator with the default heap. */
    public static ModelMemory createDefault() {
        return new ModelMemory(DEFAULT_HEAP_BYTES);
    }

    /** Returns the empty account of a new model of {@code queue}, and releases that of the model which it replaces. */
    public Account openAccount(QueueName queue) {
        Account account = new Account();
        Account replaced = accounts.put(queue, account);
        if (replaced != null) {
            replaced.releaseBytes(replaced.usedBytes);
        }
        return account;
    }

    public long getUsedBytes() {
        return totalBytes;
    }

    /** The estimated size of one queue's model. */
    public final class Account {
        private long usedBytes;

        private Account() {}

        public boolean canCharge(long byteCount) {
            return usedBytes + byteCount <= computeLimit(byteCount);
        }

        /** Like {@link #canCharge} with twice the queue's limit, for a change that cannot wait. The total stays within the limit of all queues. */
        public boolean canOverdraw(long byteCount) {
            return usedBytes + byteCount <= 2 * computeLimit(byteCount);
        }

        private double computeLimit(long byteCount) {
            long newTotalBytes = totalBytes + byteCount;
            return Math.max(COMMON_SHARE * maxBytes - newTotalBytes, (maxBytes - newTotalBytes) / RESERVE_DIVISOR);
        }

        /** Charges {@code byteCount} even if it exceeds the limit. */
        public void chargeBytes(long byteCount) {
            usedBytes += byteCount;
            totalBytes += byteCount;
        }

        public void releaseBytes(long byteCount) {
            chargeBytes(-byteCount);
        }
    }
}
