package io.mergeq.cli.simulation;

import io.mergeq.planner.Policy;
import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.workload.Workload;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One row of the comparison.
 *
 * @param policy the planning policy, or null for the oracle
 * @param workloads creates the workload of each seed
 */
record Scenario(String workloadName, @Nullable Policy policy, int budget, List<Supplier<Workload>> workloads) {
    String getPolicyName() {
        return policy == null ? Oracle.NAME : policy.toString();
    }
}
