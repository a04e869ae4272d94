package io.mergeq.coordinator.storage;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.SequenceIndex;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads final changes and events from any thread. A read sees at least the effects of every command whose transition
 * was reported before it began. Cursors are valid on every replica. Every {@code limit} must be at least 1, and every
 * method may throw {@link StorageException}.
 */
public interface HistoryReader extends SequenceIndex {
    /** The number of most recent events that can be read. Final changes and control events never expire. */
    long RETAINED_EVENT_COUNT = 20_000_000;

    long MAX_RECENT_OUTCOME_BYTES = 256 << 20;

    @Nullable
    FinalChange findChange(ChangeId id);

    /** See {@link io.mergeq.core.model.ChangeHistory#findAlias}. */
    @Nullable
    ChangeId findAlias(ChangeId id);

    /** Lists final changes, most recently resolved first, from {@code cursor} or else from the newest. */
    Page<FinalChangeSummary> listChanges(ChangeFilter filter, @Nullable Long cursor, int limit);

    /** Returns the change of {@code queue} with {@code queueIndex}, which must exist. */
    FinalChangeSummary getSummary(QueueName queue, long queueIndex);

    QueueStart getQueueStart(QueueName queue);

    /** Returns the lifetimes of the queues that have had {@code name}, oldest first. The default queue has none. */
    List<QueueLifetime> listLifetimes(QueueName name);

    /** Returns the lifetimes that have ended, in order of their ends. */
    List<QueueLifetime> listRemovedQueues();

    /** Returns the queue in which {@code change} became final, or null unless that queue has been removed. */
    @Nullable
    QueueLifetime findRemovedQueue(FinalChange change);

    /** Returns the origin of a build or a run that this node has applied. */
    BuildOrigin getBuildOrigin(BuildId id);

    /** Like {@link #listChanges}, but reads pages on demand, which grow from {@code firstPageSize}. */
    default Iterator<FinalChangeSummary> iterateChanges(ChangeFilter filter, @Nullable Long cursor, int firstPageSize) {
        int maxPageSize = 1_024;
        return Iterators.concat(Stream.iterate(
                        listChanges(filter, cursor, firstPageSize),
                        Objects::nonNull,
                        page -> page.nextCursor() == null
                                ? null
                                : listChanges(
                                        filter,
                                        page.nextCursor(),
                                        Math.min(maxPageSize, 2 * page.items().size())))
                .map(page -> page.items().iterator())
                .iterator());
    }

    /** Reads the landed changes on demand, newest first. */
    default Stream<FinalChange> streamLandedChanges() {
        return Streams.stream(iterateChanges(new ChangeFilter(FinalState.LANDED, null), null, 100))
                .flatMap(summary -> Stream.ofNullable(findChange(summary.id())));
    }

    /** Returns the distinct authors of all queues' final changes, in time linear in their number. */
    List<String> listAuthors();

    /** Returns up to {@code count} of the latest outcomes, oldest first; fewer if they exceed {@link #MAX_RECENT_OUTCOME_BYTES}. */
    List<ChangeOutcome> getRecentOutcomes(int count);

    /** Like {@link #getRecentOutcomes(int)}, for the changes that match {@code filter}. */
    List<ChangeOutcome> getRecentOutcomes(ChangeFilter filter, int count);

    /**
     * Returns up to {@code limit} consecutive events that follow {@code afterSequence}; 0 reads from the first. A page of
     * large events can end early, but is empty only at the end of the log.
     */
    List<LoggedEvent> readEvents(long afterSequence, int limit) throws CursorExpiredException;

    /** Returns the sequence of the oldest retained event, or 1 if there is no event. */
    long getFirstEventSequence();

    /** Returns the sequence of the latest event, or 0 if there is no event. */
    long getLastEventSequence();

    /** Returns the sequence before the first retained event that is later than {@code timeMs}. */
    default long findLastSequence(long timeMs) throws CursorExpiredException {
        long low = getFirstEventSequence() - 1;
        long high = getLastEventSequence();
        while (low < high) {
            long middle = (low + high) / 2;
            if (readEvents(middle, 1).get(0).timeMs() <= timeMs) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Lists the uses of operator controls, newest first, from {@code cursor} or else from the newest. */
    Page<LoggedEvent> listControlEvents(@Nullable Long cursor, int limit);

    /** Lists the latest retained holds, releases, urgencies and failed groups of the change {@code id}, newest first. */
    List<LoggedEvent> listChangeEvents(ChangeId id, int limit);

    EventCursors getEventCursors();

    /** Returns whether the user of the session {@code sessionId} has signed out. */
    boolean isUserSessionRevoked(String sessionId);
}
