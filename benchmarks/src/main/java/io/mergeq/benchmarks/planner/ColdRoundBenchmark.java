package io.mergeq.benchmarks.planner;

import io.mergeq.core.command.Command;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Setup;

/**
 * The construction of a planner and its first round: it computes every probability, creates every stream and funds
 * every slot.
 */
@SuppressWarnings("NullAway.Init") // JMH calls the setup methods before a benchmark method.
public class ColdRoundBenchmark extends PlannerMicrobenchmark {
    private SyntheticQueue queue;

    @Setup(Level.Trial)
    public void createQueue(QueueParameters parameters) {
        queue = parameters.createQueue();
    }

    @Benchmark
    public List<Command> planColdRound(QueueParameters parameters) {
        return queue.planFullRound(queue.createPlanner(parameters.policy));
    }
}
