package io.mergeq.coordinator.reporting;

import io.mergeq.coordinator.storage.ChangeFilter;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.QueueLifetime;
import io.mergeq.core.model.QueueName;
import java.util.function.LongUnaryOperator;

/** The times from {@code sinceMs} up to but excluding {@code untilMs}. */
public record TimeRange(long sinceMs, long untilMs) {
    /** The indexes from {@code start} up to but excluding {@code end}. */
    public record Indexes(long start, long end) {}

    public boolean contains(long timeMs) {
        return sinceMs <= timeMs && timeMs < untilMs;
    }

    /** Returns the {@link FinalChangeSummary#queueIndex} of the changes of {@code queue} that became final in this range. */
    public Indexes selectChanges(HistoryReader history, QueueName queue) {
        long start = history.getQueueStart(queue).queueIndex();
        long end = history.listChanges(ChangeFilter.ALL.withQueue(queue), null, 1).items().stream()
                .mapToLong(latest -> latest.queueIndex() + 1)
                .findFirst()
                .orElse(start);
        return selectChanges(history, queue, new Indexes(start, end));
    }

    /** Like {@link #selectChanges(HistoryReader, QueueName)}, for a removed queue. */
    public Indexes selectChanges(HistoryReader history, QueueLifetime removed) {
        return selectChanges(
                history,
                removed.name(),
                new Indexes(removed.start().queueIndex(), removed.getEnd().queueIndex()));
    }

    private Indexes selectChanges(HistoryReader history, QueueName queue, Indexes all) {
        return selectIndexes(all, index -> history.getSummary(queue, index).resolvedAtMs());
    }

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
