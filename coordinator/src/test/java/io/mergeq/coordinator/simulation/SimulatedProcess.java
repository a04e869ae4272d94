package io.mergeq.coordinator.simulation;

import io.mergeq.loop.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;

/** One run of a process: an event loop with its own monotonic clock, which can be paused and killed. */
final class SimulatedProcess implements EventLoop {
    /** Clocks at the two extremes drift apart by 4.4 s over a lease of 60 s, just within the default margin. */
    private static final int MAX_DRIFT_PER_MILLE = 35;

    final String hostName;
    private final Environment environment;
    private final long originMs;
    private final long ratePerMille;
    private final Deque<Runnable> dueTasks = new ArrayDeque<>();
    private boolean killed;
    private long resumeAtMs;

    SimulatedProcess(Environment environment, String hostName) {
        this.environment = environment;
        this.hostName = hostName;
        this.originMs = environment.random.nextInt();
        this.ratePerMille = 1_000 + environment.random.nextLong(-1, 2) * MAX_DRIFT_PER_MILLE;
    }

    @Override
    public long getNowMs() {
        return originMs + environment.getNowMs() * ratePerMille / 1_000;
    }

    @Override
    public void execute(Runnable task) {
        environment.scheduleEvent(0, () -> runTask(task));
    }

    @Override
    public Timer scheduleTask(long delayMs, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        environment.scheduleEvent(
                convertToRealMs(delayMs),
                () -> runTask(() -> {
                    if (!cancelled.get()) {
                        task.run();
                    }
                }));
        return () -> cancelled.set(true);
    }

    long convertToRealMs(long localDurationMs) {
        return (localDurationMs * 1_000 + ratePerMille - 1) / ratePerMille;
    }

    void kill() {
        killed = true;
    }

    void pause(long durationMs) {
        resumeAtMs = Math.max(resumeAtMs, environment.getNowMs() + durationMs);
        environment.scheduleEvent(durationMs, () -> runTask(() -> {}));
    }

    boolean isKilled() {
        return killed;
    }

    boolean isRunning() {
        return !killed && environment.getNowMs() >= resumeAtMs;
    }

    /** Runs {@code task} within the current event, or when the process resumes. */
    void runTask(Runnable task) {
        if (!killed) {
            dueTasks.add(task);
        }
        while (isRunning() && !dueTasks.isEmpty()) {
            dueTasks.remove().run();
        }
    }
}
