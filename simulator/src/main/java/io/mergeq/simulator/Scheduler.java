package io.mergeq.simulator;

import java.util.PriorityQueue;

/** A virtual clock. Tasks run in time order, and those with equal times in the order in which they were scheduled. */
final class Scheduler {
    private record Task(long timeMs, long sequence, Runnable action) implements Comparable<Task> {
        @Override
        public int compareTo(Task other) {
            return timeMs != other.timeMs ? Long.compare(timeMs, other.timeMs) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Task> tasks = new PriorityQueue<>();
    private long nextSequence;
    private long nowMs;

    long getNowMs() {
        return nowMs;
    }

    /** Returns the time of the earliest task, or {@link Long#MAX_VALUE} if there is none. */
    long getNextTaskAtMs() {
        return tasks.isEmpty() ? Long.MAX_VALUE : tasks.element().timeMs();
    }

    void scheduleTask(long timeMs, Runnable action) {
        tasks.add(new Task(timeMs, nextSequence++, action));
    }

    /** Sets the clock to {@code timeMs}, which must not exceed {@link #getNextTaskAtMs}, and runs the due tasks. */
    void advanceClock(long timeMs) {
        nowMs = timeMs;
        while (getNextTaskAtMs() <= nowMs) {
            tasks.remove().action().run();
        }
    }
}
