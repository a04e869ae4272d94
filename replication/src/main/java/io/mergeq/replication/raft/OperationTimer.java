package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.util.Utils;

/** Times an operation that one thread repeats. Thread-safe. */
final class OperationTimer {
    private boolean isRunning;
    private long startTimeMs;
    private long previousDurationMs;

    synchronized void recordStart() {
        isRunning = true;
        startTimeMs = Utils.monotonicMs();
    }

    synchronized void recordEnd() {
        isRunning = false;
        previousDurationMs = Utils.monotonicMs() - startTimeMs;
    }

    /** Returns the duration of the previous operation, or that of the running one if it is longer already. */
    synchronized long getDurationMs() {
        return Math.max(previousDurationMs, isRunning ? Utils.monotonicMs() - startTimeMs : 0);
    }
}
