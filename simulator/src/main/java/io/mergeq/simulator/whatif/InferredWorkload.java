package io.mergeq.simulator.whatif;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import io.mergeq.api.ApiJson;
import io.mergeq.api.simulation.Incident;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.simulator.ClusterSetup;
import io.mergeq.simulator.whatif.RecordedHistory.ValidBuild;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadControl;
import io.mergeq.simulator.workload.WorkloadHeader;
import java.util.List;
import java.util.OptionalDouble;

/**
 * A workload that would have produced a recorded history. Its budget and seed are placeholders.
 *
 * @param hasKnownGroupCost false if the history does not show how the duration of a group grows with its members
 */
record InferredWorkload(Workload workload, ClusterSetup setup, boolean hasKnownGroupCost) {
    /** {@code history} must have a build of one change that passed. */
    static InferredWorkload inferWorkload(RecordedHistory history, RecordedCluster cluster, double slotsPerBuild) {
        DurationModel durations = new DurationModel(history);
        List<ValidBuild> builds = history.listValidBuilds();
        IncidentDetector incidents = new IncidentDetector(history, durations, builds);
        FlakeModel flakes = new FlakeModel(
                builds.stream()
                        .filter(valid ->
                                !incidents.isExplained(valid) && !valid.build().isInvalidated())
                        .toList(),
                durations);
        DefectModel defects = new DefectModel(history, durations, flakes);
        double variation = durations.computeVariation();
        List<WorkloadChange> changes = history.getChanges().stream()
                .map(change -> createChange(
                        history,
                        change,
                        new SimulationSpec(
                                durations.getDurationS(change),
                                flakes.getProbability(change),
                                null,
                                defects.getDefects(change),
                                variation,
                                flakes.getMinFlakeFraction(),
                                SimulationEnvironment.DEFAULT)))
                .toList();
        OptionalDouble fixedCostShare = durations.fitFixedCostShare();
        WorkloadHeader header = createHeader(history, cluster, incidents.getIncidents(), fixedCostShare.orElse(1));
        ClusterSetup setup = new ClusterSetup(
                Maps.toMap(
                        new Workload(header, changes).listQueues(),
                        queue -> createSettings(cluster, queue, slotsPerBuild)),
                cluster.controls().stream()
                        .map(control -> new ClusterSetup.QueueControl(
                                new QueueName(control.queue()),
                                new WorkloadControl(
                                        history.toWorkloadTimeS(control.timeMs()), control.type(), control.change())))
                        .toList(),
                cluster.mainlineCheckMs() == null ? durations.computeMedianS() : cluster.mainlineCheckMs() / 1000.0);
        return new InferredWorkload(new Workload(header, changes), setup, fixedCostShare.isPresent());
    }

    boolean permitsGroups() {
        return setup.settingsByQueue().values().stream().anyMatch(settings -> settings.maxGroupSize() > 1);
    }

    private static WorkloadHeader createHeader(
            RecordedHistory history, RecordedCluster cluster, List<Incident> incidents, double fixedCostShare) {
        int maxFailedTargets = history.streamBuilds()
                .mapToInt(build -> build.failedTargets().size())
                .max()
                .orElse(0);
        List<RecordedBuild> failures =
                history.streamBuilds().filter(RecordedBuild::hasFailed).toList();
        return new WorkloadHeader(
                WorkloadHeader.FORMAT,
                "history",
                /* seed= */ 0,
                /* budget= */ 1,
                cluster.cancelDelayMs() / 1000.0,
                /* warmupS= */ 0,
                maxFailedTargets > 0,
                Math.max(1, maxFailedTargets),
                incidents,
                List.of(),
                null,
                fixedCostShare,
                2 * failures.stream().filter(RecordedBuild::hasTestResults).count() > failures.size(),
                cluster.workerSlotCounts().isEmpty()
                        ? null
                        : (int) Math.max(1, Quantiles.median().compute(cluster.workerSlotCounts())),
                null);
    }

    /** A queue that no longer exists gets the initial settings. */
    private static QueueSettings createSettings(RecordedCluster cluster, QueueName queue, double slotsPerBuild) {
        RecordedCluster.QueueLimits limits = cluster.limitsByQueue()
                .getOrDefault(queue.value(), RecordedCluster.QueueLimits.of(QueueSettings.INITIAL));
        return new QueueSettings(
                        "",
                        "",
                        limits.weight(),
                        (int) Math.max(1, limits.maxSlots() / slotsPerBuild),
                        limits.maxGroupSize())
                .withOverrides(new QueueOverrides(null, null, null, null, limits.passReuse()));
    }

    private static WorkloadChange createChange(
            RecordedHistory history, RecordedChange change, SimulationSpec simulation) {
        RecordedChange parent = history.findChange(change.parent());
        RecordedChange.Ending ending = change.ending();
        // The build model has no merge conflicts or refused pushes, so such a change leaves the queue when it did.
        boolean isWithdrawn = ending != null
                && !change.isLanded()
                && ending.reason() != FailureReason.BUILD_FAILED
                && (ending.reason() != FailureReason.PARENT_NOT_LANDED || parent == null);
        return new WorkloadChange(
                change.id(),
                history.toWorkloadTimeS(change.acceptedAtMs()),
                change.author(),
                change.targets(),
                change.linesChanged(),
                parent != null && history.getIndex(parent) < history.getIndex(change) ? parent.id() : null,
                ending != null && isWithdrawn ? history.toWorkloadTimeS(ending.resolvedAtMs()) : null,
                simulation,
                change.queue(),
                ApiJson.formatEnum(change.priority()));
    }
}
