package io.mergeq.core.model;

import java.util.List;

/**
 * The landings that the remote of a removed queue had lost. Their changes stay in the history, and must still be reported as lost.
 *
 * @param firstSequence with {@code endSequence}, which is exclusive, separates the queue's changes from those of other queues of its name
 */
public record RemovedQueueLosses(
        QueueName queue, long firstSequence, long endSequence, List<LandingRange> lostLandings) {
    public RemovedQueueLosses {
        lostLandings = List.copyOf(lostLandings);
    }

    public boolean coversChange(QueueName name, long sequence) {
        return queue.equals(name) && firstSequence <= sequence && sequence < endSequence;
    }
}
