package io.mergeq.benchmarks.planner;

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
import org.openjdk.jmh.annotations.Warmup;

/**
 * The first round of a new planner: it computes every probability, creates every stream and funds every slot. The
 * planner's constructor, which does the work of each change's submission, is outside the timed region.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(
        value = 1,
        jvmArgsAppend = {"-XX:+UseG1GC", "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch"})
@Warmup(iterations = 5, time = 1)
@Measurement(iterations = 3, time = 1)
@SuppressWarnings("NullAway.Init") // JMH calls the setup methods before a benchmark method.
public class ColdRoundBenchmark {
    private SyntheticQueue queue;
    private Planner planner;

    @Setup(Level.Trial)
    public void createQueue(QueueParameters parameters) {
        queue = parameters.createQueue();
    }

    @Setup(Level.Invocation)
    public void createPlanner(QueueParameters parameters) {
        planner = queue.createPlanner(parameters.policy);
    }

    @Benchmark
    public List<Command> planColdRound() {
        return planner.planRound(queue.getNowMs());
    }
}
