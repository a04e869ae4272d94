package io.mergeq.core.event;

import io.mergeq.core.command.Control;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events of the command being applied, in all queues. */
@Internal
public final class EventBuffer {
    private final List<QueueEvent> events = new ArrayList<>();
    private final List<QueueName> queues = new ArrayList<>();

    /** Adds the events of one queue. */
    public final class Writer {
        private final QueueName queue;

        private Writer(QueueName queue) {
            this.queue = queue;
        }

        public void add(QueueEvent event) {
            add(size(), event);
        }

        public void add(int index, QueueEvent event) {
            events.add(index, event);
            queues.add(index, queue);
        }

        /** Returns the number of events in all queues. */
        public int size() {
            return events.size();
        }
    }

    /** Returns the control of the first event that has one. Later events can describe its consequences. */
    public @Nullable Control findControl() {
        for (QueueEvent event : events) {
            if (event instanceof QueueEvent.ControlApplied applied) {
                return applied.control();
            }
        }
        return null;
    }

    public Writer createWriter(QueueName queue) {
        return new Writer(queue);
    }

    /** Removes the events, and returns them as the result of an applied command. */
    public Transition pollTransition(long timeMs) {
        Transition transition = new Transition(timeMs, List.copyOf(events), List.copyOf(queues), null);
        events.clear();
        queues.clear();
        return transition;
    }
}
