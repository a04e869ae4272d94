package io.mergeq.coordinator.storage;

import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import java.util.List;

/** Everything that a {@link HistoryReader} lists, for comparing two stores. */
record HistoryContent(
        List<FinalChange> changes,
        List<FinalChangeSummary> authorChanges,
        List<ChangeOutcome> outcomes,
        List<LoggedEvent> events,
        List<LoggedEvent> controlEvents) {
    static HistoryContent readContent(QueueStore store) throws CursorExpiredException {
        HistoryReader history = store.getHistory();
        int limit = Integer.MAX_VALUE;
        return new HistoryContent(
                history.listChanges(ChangeFilter.ALL, null, limit).items().stream()
                        .map(summary -> history.findChange(summary.id()))
                        .toList(),
                history.listChanges(new ChangeFilter(null, "li"), null, limit).items(),
                history.getRecentOutcomes(limit),
                history.readEvents(history.getFirstEventSequence() - 1, limit),
                history.listControlEvents(null, limit).items());
    }
}
