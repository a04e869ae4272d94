package io.mergeq.coordinator.planning;

import io.mergeq.coordinator.clock.QueueClock;
import io.mergeq.core.command.Command;
import io.mergeq.loop.EventLoop;
import io.mergeq.planner.Planner;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the planner's rounds for one leader term, with the commands of at most one round in flight. */
public final class PlanningLoop {
    /** The delay after a round none of whose commands took effect, unless the queue changes sooner. */
    static final long RETRY_DELAY_MS = 100;

    /** Bounds the preparation of a round, which other commands could otherwise extend without end. */
    static final long MAX_PREPARATION_MS = 20;

    private final EventLoop loop;
    private final QueueClock clock;
    private final Planner planner;
    private final RoundExecutor executor;
    private final LongConsumer durationRecorder;
    private EventLoop.Timer timer = () -> {};
    private boolean roundInFlight;
    private boolean preparing;
    private boolean roundRequested;
    private boolean stopped;
    private volatile RoundTiming timing = new RoundTiming(null, 0, 0);

    /** The start of the unfinished round, if any, and the duration and end of the previous one. */
    private record RoundTiming(@Nullable Long startMs, long previousDurationMs, long previousEndMs) {}

    /** Commits the commands of a round. */
    public interface RoundExecutor {
        /** Returns a future that completes, in either way, once every command has been applied or has failed. */
        CompletableFuture<Void> executeRound(List<Command> round);
    }

    PlanningLoop(
            EventLoop loop, QueueClock clock, Planner planner, RoundExecutor executor, LongConsumer durationRecorder) {
        this.loop = loop;
        this.clock = clock;
        this.planner = planner;
        this.executor = executor;
        this.durationRecorder = durationRecorder;
    }

    /** Schedules a round after the tasks that are already due, or after the round in flight. */
    void requestRound() {
        if (!roundRequested) {
            roundRequested = true;
            if (!roundInFlight && !preparing) {
                scheduleRound(0);
            }
        }
    }

    /**
     * Returns the age of the unfinished round, or the duration of the previous one if that is greater. A round ends when its
     * commands are applied, and then counts for as long as it took. Any thread may call it.
     */
    long getDelayMs() {
        RoundTiming current = timing;
        long nowMs = loop.getNowMs();
        long previousMs = nowMs - current.previousEndMs < current.previousDurationMs ? current.previousDurationMs : 0;
        return current.startMs == null ? previousMs : Math.max(previousMs, nowMs - current.startMs);
    }

    void stop() {
        stopped = true;
        timer.cancel();
    }

    private void scheduleRound(long delayMs) {
        timer.cancel();
        if (!stopped) {
            timer = loop.scheduleTask(delayMs, this::startRound);
        }
    }

    private void startRound() {
        long startMs = loop.getNowMs();
        timing = new RoundTiming(startMs, timing.previousDurationMs, timing.previousEndMs);
        prepareRound(startMs);
    }

    /** Runs each part of the preparation as its own task, so that the round sees the entries that arrive meanwhile. */
    private void prepareRound(long startMs) {
        preparing = !planner.prepareRound(clock.getNowMs()) && loop.getNowMs() < startMs + MAX_PREPARATION_MS;
        if (preparing) {
            timer = loop.scheduleTask(0, () -> prepareRound(startMs));
        } else {
            runRound(startMs);
            durationRecorder.accept(loop.getNowMs() - startMs);
        }
    }

    private void runRound(long startMs) {
        roundRequested = false;
        long nowMs = clock.getNowMs();
        List<Command> round = planner.planRound(nowMs);
        roundInFlight = !round.isEmpty();
        if (roundInFlight) {
            loop.handleCompletion(
                    executor.executeRound(round), unused -> completeRound(startMs), error -> completeRound(startMs));
            return;
        }
        recordRoundEnd(startMs);
        if (planner.getNextRoundAtMs() != Long.MAX_VALUE) {
            scheduleRound(Math.max(1, planner.getNextRoundAtMs() - nowMs));
        }
    }

    private void recordRoundEnd(long startMs) {
        long nowMs = loop.getNowMs();
        timing = new RoundTiming(null, nowMs - startMs, nowMs);
    }

    private void completeRound(long startMs) {
        recordRoundEnd(startMs);
        roundInFlight = false;
        scheduleRound(roundRequested ? 0 : RETRY_DELAY_MS);
    }
}
