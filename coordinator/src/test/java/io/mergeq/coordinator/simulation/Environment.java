package io.mergeq.coordinator.simulation;

import io.mergeq.loop.VirtualEventLoop;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The real time, the randomness and the breakpoints of one simulation. */
final class Environment {
    static final long START_EPOCH_MS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

    final SplittableRandom random;
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final Consumer<String> traceConsumer;
    private final Map<DispatchStep, Runnable> breakpoints = new EnumMap<>(DispatchStep.class);
    private Runnable afterEvent = () -> {};
    private long eventCount;

    Environment(long seed, Consumer<String> traceConsumer) {
        this.random = new SplittableRandom(seed);
        this.traceConsumer = traceConsumer;
    }

    long getNowMs() {
        return loop.getNowMs();
    }

    long getEventCount() {
        return eventCount;
    }

    void setAfterEvent(Runnable action) {
        afterEvent = action;
    }

    void scheduleEvent(long delayMs, Runnable event) {
        loop.scheduleTask(delayMs, () -> {
            eventCount++;
            event.run();
            afterEvent.run();
        });
    }

    void advanceTime(long durationMs) {
        loop.advanceTime(durationMs);
    }

    /** Runs {@code action} once, in the middle of the task that next reaches {@code step}. */
    void setBreakpoint(DispatchStep step, Runnable action) {
        breakpoints.put(step, action);
    }

    void reachStep(DispatchStep step) {
        Optional.ofNullable(breakpoints.remove(step)).ifPresent(Runnable::run);
    }

    void recordTrace(String message) {
        traceConsumer.accept(getNowMs() + " ms: " + message);
    }

    boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    /** Returns a log-uniform duration, so that every order of magnitude is equally likely. */
    long drawDurationMs(long minMs, long maxMs) {
        return Math.round(minMs * StrictMath.pow((double) maxMs / minMs, random.nextDouble()));
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
