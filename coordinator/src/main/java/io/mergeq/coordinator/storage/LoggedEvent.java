package io.mergeq.coordinator.storage;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.mapping.LogEventMapper;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.SequenceIndex;
import org.jspecify.annotations.Nullable;

/**
 * One row of the event log.
 *
 * @param sequence counts events from 1 without gaps, and is the same on every replica
 * @param timeMs the cluster's clock at the transition that emitted {@code event}
 */
public record LoggedEvent(long sequence, long timeMs, QueueName queue, QueueEvent event) {
    /** Returns the queue that the event is about, or null if it concerns every queue. */
    public @Nullable QueueName findSubjectQueue() {
        if (event instanceof QueueEvent.ControlApplied applied) {
            if (applied.control() instanceof Control.SetQueue set) {
                return set.queue();
            } else if (applied.control() instanceof Control.RemoveQueue removal) {
                return removal.queue();
            }
        }
        return event.isClusterWide() ? null : queue;
    }

    /** Returns whether the event adds a queue, or changes its settings. */
    public boolean isQueueUpdate() {
        return event instanceof QueueEvent.ControlApplied applied && applied.control() instanceof Control.SetQueue;
    }

    public LogEntry toLogEntry(SequenceIndex index) {
        return LogEventMapper.toLogEntry(timeMs, queue, event, index);
    }
}
