package io.mergeq.coordinator.reporting;

import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.core.model.QueueName;
import java.util.List;
import java.util.stream.LongStream;

/** The digests of {@code totalCount} consecutive final changes, or of an evenly spaced sample of them, oldest first. */
record OutcomeSelection(List<OutcomeDigest> digests, long totalCount) {
    /** Reads at most {@link RecentOutcomes#MAX_COUNT} changes, however long {@code range} is, and none that is among {@code cached}. */
    static OutcomeSelection readRange(HistoryReader history, TimeRange range, List<OutcomeDigest> cached) {
        if (cached.isEmpty()) {
            return new OutcomeSelection(List.of(), 0);
        }
        QueueName queue = cached.get(0).summary().queue();
        long firstCachedIndex = cached.get(0).summary().queueIndex();
        TimeRange.Indexes indexes = range.selectChanges(history, queue);
        WaitingTimes waits = new WaitingTimes(history);
        long totalCount = indexes.end() - indexes.start();
        long sampleSize = Math.min(totalCount, RecentOutcomes.MAX_COUNT);
        return new OutcomeSelection(
                LongStream.range(0, sampleSize)
                        .map(position -> indexes.start() + position * totalCount / sampleSize)
                        .mapToObj(index -> index >= firstCachedIndex && index < firstCachedIndex + cached.size()
                                ? cached.get((int) (index - firstCachedIndex))
                                : OutcomeDigest.read(history, waits, history.getSummary(queue, index)))
                        .toList(),
                totalCount);
    }

    /** Scales a total over {@link #digests} to all the changes. */
    long scaleTotal(long sampleTotal) {
        return digests.isEmpty() ? 0 : Math.round((double) sampleTotal * totalCount / digests.size());
    }
}
