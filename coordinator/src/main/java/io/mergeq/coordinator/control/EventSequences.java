package io.mergeq.coordinator.control;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.QueueName;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The sequence of each queue's latest event. Any thread may read it, and the state thread writes it. */
final class EventSequences {
    private final Map<QueueName, Long> sequencesByQueue = new ConcurrentHashMap<>();

    /** A snapshot does not say which queues its events belong to. */
    private volatile long snapshotSequence;

    long getLastSequence(QueueName queue) {
        return Math.max(snapshotSequence, sequencesByQueue.getOrDefault(queue, 0L));
    }

    /** Records {@code transition}, whose last event has {@code lastSequence}. A control of a queue's settings counts for that queue too. */
    void recordTransition(Transition transition, long lastSequence) {
        for (int index = 0; index < transition.events().size(); index++) {
            long sequence = lastSequence - transition.events().size() + index + 1;
            sequencesByQueue.put(transition.queues().get(index), sequence);
            if (transition.events().get(index) instanceof QueueEvent.ControlApplied applied) {
                if (applied.control() instanceof Control.SetQueue set) {
                    sequencesByQueue.put(set.queue(), sequence);
                } else if (applied.control() instanceof Control.RemoveQueue removal) {
                    sequencesByQueue.put(removal.queue(), sequence);
                }
            }
        }
    }

    void recordSnapshot(long lastSequence) {
        snapshotSequence = lastSequence;
        sequencesByQueue.clear();
    }
}
