package io.mergeq.core.event;

import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.QueueName;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of one command. A rejected command has no events.
 *
 * @param timeMs the cluster's clock, which never decreases
 * @param queues the queue of each of {@code events}. That of a {@linkplain QueueEvent#isClusterWide cluster-wide} one is the default
 */
public record Transition(
        long timeMs,
        List<QueueEvent> events,
        List<QueueName> queues,
        @Nullable Rejection rejection) {

    /** Creates a transition whose events are all in the default queue. */
    public Transition(long timeMs, List<QueueEvent> events, @Nullable Rejection rejection) {
        this(timeMs, events, Collections.nCopies(events.size(), QueueName.DEFAULT), rejection);
    }

    /** Returns this transition as an observer of {@code queue} sees it: without the events of other queues. */
    public Transition selectQueue(QueueName queue) {
        if (queues.stream().allMatch(queue::equals)) {
            return this;
        }
        List<Integer> indexes = IntStream.range(0, events.size())
                .filter(index ->
                        queues.get(index).equals(queue) || events.get(index).isClusterWide())
                .boxed()
                .toList();
        return new Transition(
                timeMs,
                indexes.stream().map(events::get).toList(),
                indexes.stream().map(queues::get).toList(),
                rejection);
    }
}
