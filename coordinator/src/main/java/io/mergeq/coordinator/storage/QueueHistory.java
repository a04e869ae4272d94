package io.mergeq.coordinator.storage;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.QueueName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The final changes of one queue. Events, their sequences and aliases remain those of the whole cluster. */
public record QueueHistory(HistoryReader cluster, QueueName queue) implements HistoryReader {
    /** Also finds the change of a removed queue with this name and repository, because that repository still has its commits. */
    @Override
    public @Nullable FinalChange findChange(ChangeId id) {
        FinalChange change = cluster.findChange(id);
        if (change == null || !change.queue().equals(queue)) {
            return null;
        }
        QueueLifetime removed = findRemovedQueue(change);
        if (removed == null) {
            return change;
        }
        List<QueueLifetime> lifetimes = listLifetimes(queue);
        String repository = lifetimes.get(lifetimes.size() - 1).settings().repository();
        return removed.settings().repository().equals(repository) ? change : null;
    }

    @Override
    public Page<FinalChangeSummary> listChanges(ChangeFilter filter, @Nullable Long cursor, int limit) {
        return cluster.listChanges(filter.withQueue(queue), cursor, limit);
    }

    @Override
    public List<ChangeOutcome> getRecentOutcomes(int count) {
        return getRecentOutcomes(ChangeFilter.ALL, count);
    }

    @Override
    public List<ChangeOutcome> getRecentOutcomes(ChangeFilter filter, int count) {
        return cluster.getRecentOutcomes(filter.withQueue(queue), count);
    }

    @Override
    public FinalChangeSummary getSummary(QueueName name, long queueIndex) {
        return cluster.getSummary(name, queueIndex);
    }

    @Override
    public QueueStart getQueueStart(QueueName name) {
        return cluster.getQueueStart(name);
    }

    @Override
    public List<QueueLifetime> listLifetimes(QueueName name) {
        return cluster.listLifetimes(name);
    }

    @Override
    public List<QueueLifetime> listRemovedQueues() {
        return cluster.listRemovedQueues();
    }

    @Override
    public @Nullable QueueLifetime findRemovedQueue(FinalChange change) {
        return cluster.findRemovedQueue(change);
    }

    @Override
    public BuildOrigin getBuildOrigin(BuildId id) {
        return cluster.getBuildOrigin(id);
    }

    @Override
    public @Nullable ChangeId findAlias(ChangeId id) {
        return cluster.findAlias(id);
    }

    @Override
    public ChangeId getChangeId(long sequence) {
        return cluster.getChangeId(sequence);
    }

    @Override
    public List<String> listAuthors() {
        return cluster.listAuthors();
    }

    @Override
    public List<LoggedEvent> readEvents(long afterSequence, int limit) throws CursorExpiredException {
        return cluster.readEvents(afterSequence, limit);
    }

    @Override
    public long getFirstEventSequence() {
        return cluster.getFirstEventSequence();
    }

    @Override
    public long getLastEventSequence() {
        return cluster.getLastEventSequence();
    }

    @Override
    public Page<LoggedEvent> listControlEvents(@Nullable Long cursor, int limit) {
        return cluster.listControlEvents(cursor, limit);
    }

    @Override
    public List<LoggedEvent> listChangeEvents(ChangeId id, int limit) {
        return cluster.listChangeEvents(id, limit);
    }

    @Override
    public EventCursors getEventCursors() {
        return cluster.getEventCursors();
    }

    @Override
    public boolean isUserSessionRevoked(String sessionId) {
        return cluster.isUserSessionRevoked(sessionId);
    }
}
