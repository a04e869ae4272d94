package io.mergeq.coordinator.submission;

import com.google.common.collect.Lists;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.QueueName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Searches the event log for a landing intent, from the newest event back to the latest direct push. */
final class IntentSearch {
    private static final int EVENT_PAGE_SIZE = 100;
    private static final int MAX_SEARCHED_EVENTS = 100_000;

    private IntentSearch() {}

    static Optional<LandingIntent> findIntent(HistoryReader history, QueueName queue, String tipCommit)
            throws CursorExpiredException {
        long endSequence = history.getLastEventSequence();
        long minSequence = Math.max(history.getFirstEventSequence() - 1, endSequence - MAX_SEARCHED_EVENTS);
        while (endSequence > minSequence) {
            int count = (int) Math.min(EVENT_PAGE_SIZE, endSequence - minSequence);
            endSequence -= count;
            List<LoggedEvent> events = new ArrayList<>();
            while (events.size() < count) {
                events.addAll(history.readEvents(endSequence + events.size(), count - events.size()));
            }
            for (LoggedEvent logged : Lists.reverse(events)) {
                if (!logged.queue().equals(queue)) {
                    continue;
                }
                if (logged.event() instanceof MainlineEvent.MainlineUpdated) {
                    return Optional.empty();
                }
                if (logged.event() instanceof MainlineEvent.LandingBegun begun
                        && begun.intent().getTipCommit().equals(tipCommit)) {
                    return Optional.of(begun.intent());
                }
            }
        }
        return Optional.empty();
    }
}
