package io.mergeq.simulator.generator;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.List;

/** The workload that costs a planner most: changes that all arrive at once, and all affect one target. */
public final class SingleTargetBurst {
    private static final String TARGET = "all";

    private SingleTargetBurst() {}

    /** Returns the first {@code changeCount} changes of {@code source}, with their defects, as such a burst. */
    public static Workload createWorkload(Workload source, int changeCount) {
        return new Workload(
                source.header(),
                source.changes().stream()
                        .limit(changeCount)
                        .map(SingleTargetBurst::convertChange)
                        .toList());
    }

    private static WorkloadChange convertChange(WorkloadChange change) {
        SimulationSpec simulation = change.simulation();
        List<Defect> defects = simulation.defects().stream()
                .map(defect -> new Defect(
                        TARGET, defect.with(), defect.without(), defect.detectFraction(), defect.probability()))
                .toList();
        return new WorkloadChange(
                change.id(),
                0,
                change.author(),
                List.of(TARGET),
                change.linesChanged(),
                change.parent(),
                change.cancelS() == null ? null : change.cancelS() - change.submitS(),
                SimulationSpec.of(simulation.durationS(), simulation.flakeProbability(), defects));
    }
}
