package io.mergeq.simulator.workload;

import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.QueueName;
import java.util.List;
import java.util.stream.IntStream;

/** A header and the changes in submission order. It is immutable, so concurrent runs may share it. */
public record Workload(WorkloadHeader header, List<WorkloadChange> changes) {
    public Workload {
        changes = List.copyOf(changes);
    }

    public Workload withBudget(int budget) {
        return new Workload(header.withBudgetAndSeed(budget, header.seed()), changes);
    }

    /** Returns the queues of the changes, in order of their first change. */
    public List<QueueName> listQueues() {
        return changes.stream().map(WorkloadChange::toQueueName).distinct().toList();
    }

    /** Returns the ground truth of {@code change} together with the header's values that the build model needs. */
    public SimulationSpec getSimulation(WorkloadChange change) {
        return getSimulation(change, header.createFarm());
    }

    public SimulationSpec getSimulation(WorkloadChange change, SimulatedFarm farm) {
        int maxFailedTargets = header.reportFailedTargets() ? header.maxFailedTargets() : 0;
        // The queue sorts targets, whereas the flake hash indexes them in the order of the file.
        List<String> targetOrder = isStrictlyAscending(change.targets()) ? List.of() : change.targets();
        return change.simulation()
                .withEnvironment(new SimulationEnvironment(
                        header.seed(), change.id(), header.cancelDelayS(), maxFailedTargets, targetOrder, farm));
    }

    private static boolean isStrictlyAscending(List<String> targets) {
        return IntStream.range(1, targets.size())
                .allMatch(index -> targets.get(index - 1).compareTo(targets.get(index)) < 0);
    }
}
