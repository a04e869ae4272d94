package io.mergeq.coordinator.pullrequests;

import io.mergeq.codehost.CodeHostException;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.QueueName;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Finds the mainline's former tips in the event log. The queue records a push only after it has happened. */
record RecordedTips(HistoryReader history, QueueName queue) {
    private static final int PAGE_SIZE = 256;

    /** A move of the mainline from {@code oldTip}, or else the first record of a queue. */
    private record Move(String oldTip, boolean isFirstRecord) {}

    /** Returns the tip from which the first move after {@code time} started, or empty if the mainline has not moved since. */
    Optional<String> findTipAt(Instant time) {
        return findMoveAfter(time).map(Move::oldTip);
    }

    /** Returns whether the record starts after {@code time}, so that {@link #findTipAt} can only return the first tip. */
    boolean startsAfter(Instant time) {
        return findMoveAfter(time).filter(Move::isFirstRecord).isPresent();
    }

    private Optional<Move> findMoveAfter(Instant time) {
        try {
            long sequence = history.findLastSequence(time.toEpochMilli());
            for (List<LoggedEvent> page = history.readEvents(sequence, PAGE_SIZE);
                    !page.isEmpty();
                    page = history.readEvents(sequence, PAGE_SIZE)) {
                for (LoggedEvent logged : page) {
                    boolean isOwn = logged.queue().equals(queue);
                    if (isOwn && logged.event() instanceof MainlineEvent.MainlineUpdated updated) {
                        String oldCommit = updated.update().oldCommit();
                        return Optional.of(new Move(
                                Objects.requireNonNullElse(
                                        oldCommit, updated.update().commit()),
                                oldCommit == null));
                    }
                    if (isOwn && logged.event() instanceof MainlineEvent.LandingBegun begun) {
                        return Optional.of(new Move(begun.intent().baseCommit(), false));
                    }
                    sequence = logged.sequence();
                }
            }
            return Optional.empty();
        } catch (CursorExpiredException e) {
            throw new CodeHostException("the events since " + time + " expired during the read");
        }
    }
}
