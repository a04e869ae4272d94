package io.mergeq.benchmarks.planner;

import io.mergeq.core.Command;
import io.mergeq.planner.Planner;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Setup;

/**
 * The first round of a new planner: it computes every probability, creates every stream and funds every slot. The
 * planner's constructor, which does the work of each change's submission, is outside the timed region.
 */
@SuppressWarnings("NullAway.Init") // JMH calls the setup methods before a benchmark method.
public class ColdRoundBenchmark extends PlannerMicrobenchmark {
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
