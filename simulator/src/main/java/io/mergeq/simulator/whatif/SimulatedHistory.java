package io.mergeq.simulator.whatif;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.QueueName;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.ClusterSetup;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Records a simulation as a cluster records its work, so that a replay can be compared with runs of the true workload. */
public final class SimulatedHistory {
    private SimulatedHistory() {}

    /** Runs {@code workload}, which must have one queue and no controls. */
    public static HistoryReplay recordRun(Workload workload) {
        List<RecordedChange> changes = new ArrayList<>();
        ClusterSetup setup = ClusterSetup.createDefault(workload);
        Metrics metrics = Simulator.runWorkload(
                workload, setup, queue -> Policy.DEFAULT.createPlanner(queue, List.of()), transition -> {
                    for (QueueEvent event : transition.events()) {
                        if (event instanceof QueueEvent.ChangeResolved resolved) {
                            changes.add(
                                    RecordedChange.of(QueueName.DEFAULT, resolved.outcome(), /* isMeasured= */ true));
                        }
                    }
                });
        WorkloadHeader header = workload.header();
        return new HistoryReplay(
                new RecordedCluster(
                        Policy.DEFAULT,
                        List.of(Objects.requireNonNullElse(header.workerSlots(), header.budget())),
                        Math.round(60_000 * metrics.buildMinutesPerChange() * metrics.changes()),
                        Math.round(1000 * header.cancelDelayS()),
                        Math.round(1000 * setup.mainlineCheckS()),
                        new TreeMap<>(Map.of(0L, header.budget())),
                        Map.of(
                                QueueName.DEFAULT.value(),
                                RecordedCluster.QueueLimits.of(Objects.requireNonNull(
                                        setup.settingsByQueue().get(QueueName.DEFAULT)))),
                        List.of()),
                changes);
    }
}
