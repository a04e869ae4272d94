package io.mergeq.api.mapping;

import io.mergeq.api.events.LogEntry;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.SequenceIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Converts a cluster's transitions to log entries without access to its history. It must receive every transition in order. */
public final class TransitionConverter implements SequenceIndex {
    private final Map<Long, ChangeId> idsBySequence = new HashMap<>();

    public List<LogEntry> convertTransition(Transition transition) {
        List<LogEntry> entries = new ArrayList<>();
        for (int index = 0; index < transition.events().size(); index++) {
            QueueEvent event = transition.events().get(index);
            if (event instanceof QueueEvent.ChangeAccepted accepted) {
                idsBySequence.put(accepted.sequence(), accepted.spec().id());
            } else if (event instanceof MainlineEvent.ChangeReleased released) {
                idsBySequence.put(released.sequence(), released.change());
            }
            entries.add(LogEventMapper.toLogEntry(
                    transition.timeMs(), transition.queues().get(index), event, this));
        }
        return entries;
    }

    @Override
    public ChangeId getChangeId(long sequence) {
        return Objects.requireNonNull(idsBySequence.get(sequence));
    }
}
