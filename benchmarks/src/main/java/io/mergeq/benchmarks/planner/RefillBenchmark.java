package io.mergeq.benchmarks.planner;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.state.Build;
import io.mergeq.planner.Planner;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/**
 * The oldest build is cancelled, and a round spends its slot again. The timed region holds the round, and the cancel
 * request, the report and the funding, each in the state machine and in {@link Planner#observeTransition}.
 */
@SuppressWarnings("NullAway.Init") // JMH calls the setup methods before a benchmark method.
public class RefillBenchmark extends PlannerMicrobenchmark {
    private SyntheticQueue queue;
    private Planner planner;

    @Setup(Level.Trial)
    public void fillSlots(QueueParameters parameters) {
        queue = parameters.createQueue();
        planner = queue.createPlanner(parameters.policy);
        queue.runRound(planner);
    }

    @Benchmark
    public List<Command> refillSlot() {
        Build build = queue.getView().getLedger().getChargedBuilds().stream()
                .filter(charged -> charged.getKind() != BuildKind.MAINLINE_CHECK)
                .findFirst()
                .orElseThrow();
        planner.observeTransition(queue.applyCommand(new Command.PreemptBuild(build.getId())));
        planner.observeTransition(queue.applyCommand(SyntheticQueue.createReport(build, BuildResult.CANCELLED)));
        return queue.runRound(planner);
    }

    /** Each invocation releases one slot, so the slots stay charged only if the rounds fund one build on average. */
    @TearDown(Level.Iteration)
    public void checkSlotsAreCharged(QueueParameters parameters) {
        if (queue.getChargedCount() < 0.98 * parameters.getBuildCount()) {
            throw new IllegalStateException(
                    queue.getChargedCount() + " slots are charged, expected " + parameters.getBuildCount());
        }
    }
}
