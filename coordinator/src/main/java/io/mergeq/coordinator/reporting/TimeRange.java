package io.mergeq.coordinator.reporting;

import java.util.function.LongUnaryOperator;

/** The times from {@code sinceMs} up to but excluding {@code untilMs}. */
public record TimeRange(long sinceMs, long untilMs) {
    /** The indexes from {@code start} up to but excluding {@code end}. */
    record Indexes(long start, long end) {}

    /** Returns the part of {@code all} that is in this range. {@code timeMsByIndex} must not decrease. */
    Indexes selectIndexes(Indexes all, LongUnaryOperator timeMsByIndex) {
        return new Indexes(
                findFirstIndex(all, timeMsByIndex, sinceMs),
                untilMs == Long.MAX_VALUE ? all.end() : findFirstIndex(all, timeMsByIndex, untilMs));
    }

    private static long findFirstIndex(Indexes all, LongUnaryOperator timeMsByIndex, long minTimeMs) {
        long low = all.start();
        long high = all.end();
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (timeMsByIndex.applyAsLong(middle) < minTimeMs) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
