package io.mergeq.benchmarks.planner;

import io.mergeq.core.command.Command;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** The policies and queue sizes of the JMH benchmarks. */
@State(Scope.Thread)
public class QueueParameters {
    @Param({"adaptive", "best-first", RecomputingPlanner.NAME})
    public String policy = "adaptive";

    @Param({"300", "3000"})
    public int headCount = 300;

    int getBuildCount() {
        return 2 * headCount;
    }

    /**
     * Returns a queue whose first round funds exactly {@link #getBuildCount} builds. Its budget exceeds that count by the
     * slots that the policy keeps in reserve.
     */
    SyntheticQueue createQueue() {
        long fundedCount = 0;
        for (int budget = getBuildCount(); budget < 2 * getBuildCount() && fundedCount < getBuildCount(); ) {
            SyntheticQueue queue = SyntheticQueue.createWithHeads(headCount, budget, 1);
            fundedCount = queue.planFullRound(queue.createPlanner(policy)).stream()
                    .filter(Command.FundBuild.class::isInstance)
                    .count();
            if (fundedCount == getBuildCount()) {
                return queue;
            }
            budget += getBuildCount() - (int) fundedCount;
        }
        throw new IllegalStateException(
                "policy %s funds %d builds, expected %d".formatted(policy, fundedCount, getBuildCount()));
    }
}
