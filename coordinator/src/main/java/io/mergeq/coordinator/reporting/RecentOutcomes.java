package io.mergeq.coordinator.reporting;

import io.mergeq.coordinator.storage.ChangeFilter;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.Page;
import io.mergeq.planner.estimate.TimingModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the latest final changes. It reads the history on demand and each change once, so it has the same content
 * on every coordinator and after a restart. It is thread-safe and does not use the state thread.
 */
public final class RecentOutcomes {
    static final int MAX_COUNT = 5_000;
    private static final int PAGE_SIZE = 32;

    private final Supplier<HistoryReader> history;
    private List<OutcomeDigest> digests = List.of();
    private @Nullable TimingModel model;

    public RecentOutcomes(Supplier<HistoryReader> history) {
        this.history = history;
    }

    /** Returns the latest final changes, oldest first. */
    synchronized List<OutcomeDigest> getDigests() {
        refreshDigests();
        return digests;
    }

    synchronized TimingModel getTimingModel() {
        refreshDigests();
        if (model == null) {
            model = new TimingModel(digests.stream().map(OutcomeDigest::sample).toList());
        }
        return model;
    }

    private void refreshDigests() {
        List<OutcomeDigest> added = readDigestsAfter(
                digests.isEmpty()
                        ? -1
                        : digests.get(digests.size() - 1).summary().index());
        if (!added.isEmpty()) {
            Collections.reverse(added);
            digests = Stream.concat(digests.stream(), added.stream())
                    .skip(Math.max(0, digests.size() + added.size() - MAX_COUNT))
                    .toList();
            model = null;
        }
    }

    /** Returns up to {@link #MAX_COUNT} changes whose index exceeds {@code lastIndex}, newest first. */
    private List<OutcomeDigest> readDigestsAfter(long lastIndex) {
        HistoryReader reader = history.get();
        List<OutcomeDigest> added = new ArrayList<>();
        WaitingTimes waits = new WaitingTimes(reader);
        Long cursor = null;
        do {
            Page<FinalChangeSummary> page = reader.listChanges(ChangeFilter.ALL, cursor, PAGE_SIZE);
            for (FinalChangeSummary summary : page.items()) {
                if (summary.index() <= lastIndex || added.size() == MAX_COUNT) {
                    return added;
                }
                added.add(OutcomeDigest.read(reader, waits, summary));
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        return added;
    }
}
