package io.mergeq.simulator;

import io.mergeq.api.simulation.Defect;
import io.mergeq.core.model.FinalState;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.metrics.MetricsCollector;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * The reference that knows every outcome, has no budget and no flakes, and starts each change's one correct build when
 * the change is submitted. It reads the ground truth, so it is not a planner.
 */
public final class Oracle {
    /** The name that users type in place of a policy. */
    public static final String NAME = "oracle";

    private record Outcome(FinalState state, double timeS) {}

    private final Map<String, Outcome> outcomes = new HashMap<>();

    /** For each target, when the last of the changes submitted so far that affect it becomes final. */
    private final Map<String, Double> targetResolvedAtS = new HashMap<>();

    private Oracle() {}

    public static Metrics runWorkload(Workload workload) {
        Oracle oracle = new Oracle();
        MetricsCollector metrics = new MetricsCollector(workload);
        PriorityQueue<Double> buildEndsS = new PriorityQueue<>();
        for (WorkloadChange change : workload.changes()) {
            while (!buildEndsS.isEmpty() && buildEndsS.element() <= change.submitS()) {
                metrics.recordBuildFinished(buildEndsS.remove());
            }
            OptionalDouble detectFraction = oracle.findDetectFraction(change);
            double buildEndS = getBuildEndS(change, detectFraction);
            Outcome outcome = oracle.resolveChange(change, buildEndS, detectFraction.isPresent());
            metrics.recordBuildFunded(change.submitS());
            metrics.recordOutcome(outcome.timeS(), change.id(), outcome.state());
            buildEndsS.add(
                    Math.min(buildEndS, outcome.timeS() + workload.header().cancelDelayS()));
        }
        while (!buildEndsS.isEmpty()) {
            metrics.recordBuildFinished(buildEndsS.remove());
        }
        return metrics.computeMetrics();
    }

    /**
     * Returns the mean, over all changes, of the number of earlier changes that share a target with the change and are
     * pending under the oracle when it is submitted. It describes a workload independently of policy and budget.
     */
    public static double computeMeanDependencyCount(Workload workload) {
        Oracle oracle = new Oracle();
        Map<String, List<String>> pendingByTarget = new HashMap<>();
        long totalCount = 0;
        for (WorkloadChange change : workload.changes()) {
            OptionalDouble detectFraction = oracle.findDetectFraction(change);
            oracle.resolveChange(change, getBuildEndS(change, detectFraction), detectFraction.isPresent());
            Set<String> dependencies = new HashSet<>();
            for (String target : Set.copyOf(change.targets())) {
                List<String> pending = pendingByTarget.computeIfAbsent(target, key -> new ArrayList<>());
                pending.removeIf(id -> oracle.getOutcome(id).timeS() <= change.submitS());
                dependencies.addAll(pending);
                pending.add(change.id());
            }
            totalCount += dependencies.size();
        }
        return (double) totalCount / Math.max(1, workload.changes().size());
    }

    private static double getBuildEndS(WorkloadChange change, OptionalDouble detectFraction) {
        return change.submitS() + change.simulation().durationS() * detectFraction.orElse(1);
    }

    private OptionalDouble findDetectFraction(WorkloadChange change) {
        return change.simulation().defects().stream()
                .filter(defect -> defect.isActiveIn(id -> getOutcome(id).state() == FinalState.LANDED))
                .mapToDouble(Defect::detectFraction)
                .min();
    }

    private Outcome resolveChange(WorkloadChange change, double buildEndS, boolean defective) {
        double landS = change.targets().stream()
                .mapToDouble(target -> targetResolvedAtS.getOrDefault(target, 0.0))
                .reduce(buildEndS, Math::max);
        Outcome outcome = defective ? new Outcome(FinalState.FAILED, buildEndS) : new Outcome(FinalState.LANDED, landS);
        Outcome parent = change.parent() == null ? null : getOutcome(change.parent());
        if (parent != null && parent.state() != FinalState.LANDED) {
            double orphanedAtS = Math.max(change.submitS(), parent.timeS());
            outcome = new Outcome(FinalState.FAILED, Math.min(outcome.timeS(), orphanedAtS));
        }
        if (change.cancelS() != null && change.cancelS() < outcome.timeS()) {
            outcome = new Outcome(FinalState.CANCELLED, change.cancelS());
        }
        outcomes.put(change.id(), outcome);
        for (String target : change.targets()) {
            targetResolvedAtS.merge(target, outcome.timeS(), Math::max);
        }
        return outcome;
    }

    private Outcome getOutcome(String changeId) {
        return Objects.requireNonNull(outcomes.get(changeId));
    }
}
