package io.mergeq.coordinator.reporting;

import io.mergeq.coordinator.storage.ChangeFilter;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import java.util.List;
import java.util.stream.LongStream;

/** The digests of {@code totalCount} consecutive final changes, or of an evenly spaced sample of them, oldest first. */
record OutcomeSelection(List<OutcomeDigest> digests, long totalCount) {
    /** Reads at most {@link RecentOutcomes#MAX_COUNT} changes, however long {@code range} is, and none that is among {@code cached}. */
    static OutcomeSelection readRange(HistoryReader history, TimeRange range, List<OutcomeDigest> cached) {
        long changeCount =
                cached.isEmpty() ? 0 : cached.get(cached.size() - 1).summary().index() + 1;
        long firstCachedIndex = changeCount - cached.size();
        TimeRange.Indexes indexes = range.selectIndexes(
                new TimeRange.Indexes(0, changeCount),
                index -> readSummary(history, index).resolvedAtMs());
        long totalCount = indexes.end() - indexes.start();
        long sampleSize = Math.min(totalCount, RecentOutcomes.MAX_COUNT);
        return new OutcomeSelection(
                LongStream.range(0, sampleSize)
                        .map(position -> indexes.start() + position * totalCount / sampleSize)
                        .mapToObj(index -> index >= firstCachedIndex
                                ? cached.get((int) (index - firstCachedIndex))
                                : OutcomeDigest.read(history, readSummary(history, index)))
                        .toList(),
                totalCount);
    }

    /** Scales a total over {@link #digests} to all the changes. */
    long scaleTotal(long sampleTotal) {
        return digests.isEmpty() ? 0 : Math.round((double) sampleTotal * totalCount / digests.size());
    }

    private static FinalChangeSummary readSummary(HistoryReader history, long index) {
        return history.listChanges(ChangeFilter.ALL, index + 1, 1).items().get(0);
    }
}
