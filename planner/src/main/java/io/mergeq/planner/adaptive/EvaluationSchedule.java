package io.mergeq.planner.adaptive;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a head's candidates are evaluated again, so that a round's work follows what has changed.
 *
 * <p>A head is evaluated in the next round if its own builds changed or its probabilities have drifted far enough. A
 * smaller drift only makes it outdated: it is then evaluated if it reaches the top of a heap. Because values rise as
 * changes wait, a sweep also evaluates every head once per period, at an even pace.
 */
final class EvaluationSchedule {
    private static final double MAX_DRIFT = 0.1;
    private static final double MAX_DRIFT_PER_DEPENDENCY = 0.002;

    /** The due heads that were marked in queue order, as submissions and the sweep do. They need no heap. */
    private final Deque<Head> orderedDueHeads = new ArrayDeque<>();

    private final PriorityQueue<Head> otherDueHeads = new PriorityQueue<>(Head.QUEUE_ORDER);
    private List<Head> sweptHeads = List.of();
    private int sweepIndex;
    private double sweepStartMs = Double.NEGATIVE_INFINITY;

    void markDue(Head head) {
        head.outdated = true;
        if (!head.due) {
            head.due = true;
            Head last = orderedDueHeads.peekLast();
            (last == null || last.rank < head.rank ? orderedDueHeads : otherDueHeads).add(head);
        }
    }

    /** Records that the land probability of {@code head}, or of one of its dependencies, has moved by {@code drift}. */
    void addDrift(Head head, double drift) {
        head.outdated = true;
        head.drift += drift;
        // An evaluation costs time per dependency, and one dependency among many seldom changes what is funded.
        if (head.drift > MAX_DRIFT + MAX_DRIFT_PER_DEPENDENCY * head.dependencyCount) {
            markDue(head);
        }
    }

    /** Returns the next due head in queue order, or null. */
    @Nullable
    Head pollDueHead() {
        for (Head head = pollOldestHead(); head != null; head = pollOldestHead()) {
            head.due = false;
            if (!head.resolved && head.outdated) {
                return head;
            }
        }
        return null;
    }

    /** Makes due the heads that the sweep has reached by {@code nowMs}, and returns whether the sweep is complete. */
    boolean advanceSweep(long nowMs, double periodMs) {
        double progress = Math.min(1, (nowMs - sweepStartMs) / periodMs);
        while (sweepIndex < progress * sweptHeads.size()) {
            Head head = sweptHeads.get(sweepIndex++);
            if (nowMs - head.evaluatedAtMs
                    > periodMs * (0.5 + head.dependencyCount / (100.0 + 10 * head.targetCount))) {
                markDue(head);
            }
        }
        return progress == 1;
    }

    void removeResolvedHeads() {
        orderedDueHeads.removeIf(head -> head.resolved);
        otherDueHeads.removeIf(head -> head.resolved);
    }

    void startSweep(List<Head> heads, long nowMs) {
        sweptHeads = heads;
        sweepIndex = 0;
        sweepStartMs = (double) nowMs;
    }

    private @Nullable Head pollOldestHead() {
        Head ordered = orderedDueHeads.peek();
        Head other = otherDueHeads.peek();
        return other == null || (ordered != null && ordered.rank < other.rank)
                ? orderedDueHeads.poll()
                : otherDueHeads.poll();
    }
}
