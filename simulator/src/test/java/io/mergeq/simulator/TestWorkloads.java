package io.mergeq.simulator;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadHeader;
import java.util.List;

/** Small workloads with a budget of 2, a cancel delay of 30 s, builds of 100 s and the single target {@code t}. */
public final class TestWorkloads {
    private TestWorkloads() {}

    public static Workload createWorkload(WorkloadChange... changes) {
        return new Workload(
                new WorkloadHeader(WorkloadHeader.FORMAT, "test", 1, 2, 30, 0, true, 1, List.of()), List.of(changes));
    }

    public static WorkloadChange createChange(String id, double submitS, Defect... defects) {
        return new WorkloadChange(
                id, submitS, "author", List.of("t"), 1, null, null, SimulationSpec.of(100, 0, List.of(defects)));
    }
}
