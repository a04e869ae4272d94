package io.mergeq.loop;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A deterministic event loop in virtual time, driven by the one thread that uses it. */
public final class VirtualEventLoop implements EventLoop {
    private record ScheduledTask(long dueAtMs, long sequence, Runnable task) {}

    private final PriorityQueue<ScheduledTask> tasks = new PriorityQueue<>(
            Comparator.comparingLong(ScheduledTask::dueAtMs).thenComparingLong(ScheduledTask::sequence));
    private long nowMs;
    private long nextSequence;

    @Override
    public long getNowMs() {
        return nowMs;
    }

    @Override
    public void execute(Runnable task) {
        scheduleTask(0, task);
    }

    @Override
    public Timer scheduleTask(long delayMs, Runnable task) {
        ScheduledTask scheduled = new ScheduledTask(nowMs + Math.max(0, delayMs), nextSequence++, task);
        tasks.add(scheduled);
        return () -> tasks.remove(scheduled);
    }

    /** Returns the time at which the earliest task is due, or {@link Long#MAX_VALUE} if there is none. */
    public long getNextTaskAtMs() {
        return tasks.isEmpty() ? Long.MAX_VALUE : tasks.element().dueAtMs();
    }

    /** Advances the clock by {@code durationMs}, running every task when it is due. */
    public void advanceTime(long durationMs) {
        long endMs = nowMs + durationMs;
        for (ScheduledTask next = tasks.peek(); next != null && next.dueAtMs() <= endMs; next = tasks.peek()) {
            nowMs = Math.max(nowMs, next.dueAtMs());
            tasks.remove().task().run();
        }
        // A task may have advanced the clock further.
        nowMs = Math.max(nowMs, endMs);
    }

    /** Advances the clock by {@code durationMs} without running tasks, as in a paused process. */
    public void skipTime(long durationMs) {
        nowMs += durationMs;
    }
}
