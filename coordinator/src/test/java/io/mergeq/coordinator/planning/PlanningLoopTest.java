package io.mergeq.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.clock.QueueClock;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.state.PendingChange;
import io.mergeq.loop.EventLoop;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.planner.Planner;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlanningLoopTest {
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final List<String> calls = new ArrayList<>();
    private final List<Long> durationsMs = new ArrayList<>();
    private final CompletableFuture<Void> roundCompletion = new CompletableFuture<>();
    private List<Command> round = List.of();
    private long nowMs;

    @Test
    void runsOtherTasksBetweenThePartsOfARound() {
        createLoop(3, 0).requestRound();
        loop.execute(() -> calls.add("request"));
        loop.advanceTime(1);
        assertThat(calls).containsExactly("part", "request", "part", "part", "round");
    }

    @Test
    void plansWhenThePreparationTimesOut() {
        createLoop(Integer.MAX_VALUE, PlanningLoop.MAX_PREPARATION_MS / 2).requestRound();
        loop.advanceTime(1);
        assertThat(calls).containsExactly("part", "part", "round");
        assertThat(durationsMs).containsExactly(PlanningLoop.MAX_PREPARATION_MS);
    }

    @Test
    void delayCoversARoundUntilItIsAppliedAndThenExpires() {
        round = List.of(new Command.AdvanceTime());
        PlanningLoop rounds = createLoop(1, 5);
        rounds.requestRound();
        loop.advanceTime(1);
        nowMs = 3_000;
        assertThat(rounds.getDelayMs()).isEqualTo(3_000);

        roundCompletion.complete(null);
        loop.advanceTime(1);
        nowMs = 5_999;
        assertThat(rounds.getDelayMs()).isEqualTo(3_000);

        nowMs = 6_000;
        assertThat(rounds.getDelayMs()).isZero();
    }

    private PlanningLoop createLoop(int partCount, long partDurationMs) {
        EventLoop timedLoop = new EventLoop() {
            @Override
            public long getNowMs() {
                return nowMs;
            }

            @Override
            public Timer scheduleTask(long delayMs, Runnable task) {
                return loop.scheduleTask(delayMs, task);
            }

            @Override
            public void execute(Runnable task) {
                loop.execute(task);
            }
        };
        Planner planner = new Planner() {
            @Override
            public void observeTransition(Transition transition) {}

            @Override
            public boolean prepareRound(long queueTimeMs) {
                calls.add("part");
                nowMs += partDurationMs;
                return Collections.frequency(calls, "part") == partCount;
            }

            @Override
            public List<Command> planRound(long queueTimeMs) {
                calls.add("round");
                return round;
            }

            @Override
            public double getLandProbability(PendingChange change) {
                return 1;
            }
        };
        return new PlanningLoop(
                timedLoop,
                new QueueClock(timedLoop, () -> Instant.EPOCH),
                planner,
                commands -> roundCompletion,
                durationsMs::add);
    }
}
