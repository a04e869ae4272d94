package io.mergeq.coordinator.control;

import io.mergeq.core.Command;
import io.mergeq.planner.Planner;
import io.mergeq.protocol.loop.EventLoop;
import java.util.List;

/** Runs the planner's rounds for one leader term, with the commands of at most one round in flight. */
final class PlanningLoop {
    /** The delay after a round none of whose commands took effect, unless the queue changes sooner. */
    static final long RETRY_DELAY_MS = 100;

    /** Bounds the preparation of a round, which other commands could otherwise extend without end. */
    static final long MAX_PREPARATION_MS = 100;

    private final EventLoop loop;
    private final QueueClock clock;
    private final Planner planner;
    private final CommandExecutor commands;
    private EventLoop.Timer timer = () -> {};
    private int inFlightCommandCount;
    private boolean preparing;
    private boolean roundRequested;
    private boolean stopped;

    PlanningLoop(EventLoop loop, QueueClock clock, Planner planner, CommandExecutor commands) {
        this.loop = loop;
        this.clock = clock;
        this.planner = planner;
        this.commands = commands;
    }

    /** Schedules a round after the tasks that are already due, or after the round in flight. */
    void requestRound() {
        if (!roundRequested) {
            roundRequested = true;
            if (inFlightCommandCount == 0 && !preparing) {
                scheduleRound(0);
            }
        }
    }

    void stop() {
        stopped = true;
        timer.cancel();
    }

    private void scheduleRound(long delayMs) {
        timer.cancel();
        if (!stopped) {
            timer = loop.scheduleTask(delayMs, () -> prepareRound(loop.getNowMs() + MAX_PREPARATION_MS));
        }
    }

    /** Runs each part of the preparation as its own task, so that a request waits for a part and not for the round. */
    private void prepareRound(long deadlineMs) {
        preparing = !planner.prepareRound(clock.getNowMs()) && loop.getNowMs() < deadlineMs;
        if (preparing) {
            timer = loop.scheduleTask(0, () -> prepareRound(deadlineMs));
        } else {
            runRound();
        }
    }

    private void runRound() {
        roundRequested = false;
        long nowMs = clock.getNowMs();
        List<Command> round = planner.planRound(nowMs);
        inFlightCommandCount = round.size();
        for (Command command : round) {
            loop.handleCompletion(
                    commands.executeCommand(command), rejection -> completeCommand(), error -> completeCommand());
        }
        if (round.isEmpty() && planner.getNextRoundAtMs() != Long.MAX_VALUE) {
            scheduleRound(Math.max(1, planner.getNextRoundAtMs() - nowMs));
        }
    }

    private void completeCommand() {
        if (--inFlightCommandCount == 0) {
            scheduleRound(roundRequested ? 0 : RETRY_DELAY_MS);
        }
    }
}
