package io.mergeq.benchmarks.planner;

import io.mergeq.core.Build;
import io.mergeq.core.BuildResult;
import io.mergeq.core.Command;
import io.mergeq.planner.Planner;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The oldest build is cancelled, and a round spends its slot again. The timed region holds the round, and the cancel
 * request, the report and the funding, each in the state machine and in {@link Planner#observeTransition}.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(
        value = 1,
        jvmArgsAppend = {"-XX:+UseG1GC", "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch"})
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@SuppressWarnings("NullAway.Init") // JMH calls the setup methods before a benchmark method.
public class RefillBenchmark {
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
        Build build = queue.getOldestBuild();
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
