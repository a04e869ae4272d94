package io.mergeq.planner.grouping;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.planner.grouping.FailureCause.Kind;
import io.mergeq.planner.grouping.FailureCluster.Blame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Infers from the results of builds with any members which changes cause failures. A pass rules out causes for every change in its tree.
 * A failure joins a {@link FailureCluster}.
 */
final class FailureInference {
    /** In build durations. Each cluster is solved this often, so that its old failures are retired. */
    private static final double SOLUTION_PERIOD = 0.4;

    private static final double MIN_PROVEN_PROBABILITY = 0.7;
    private static final double MIN_INTERMITTENT_ODDS = 1e-12;
    private static final double MIN_SUSPECT_BLAME = 0.3;

    /** A failure without a target joins the clusters whose suspects have this share of its risk. */
    private static final double MIN_CLUSTER_SHARE = 0.1;

    private static final int MAX_MERGED_FAILURE_COUNT = 24;
    private static final int MAX_EXAMINED_TARGET_COUNT = 32;

    private final ChangeModel model;
    private final List<FailureCluster> clusters = new ArrayList<>();

    FailureInference(ChangeModel model) {
        this.model = model;
    }

    /** Records that {@code targets} have passed in the build {@code pass}, whose other targets may have failed. */
    void observePass(ModeledBuild pass, TargetMarks targets) {
        long mark = model.createMark();
        pass.markTree(mark);
        for (ModeledChange member : pass.members) {
            member.memberMark = targets.containsTargetsOf(member) ? mark : 0;
        }
        for (ModeledChange change : pass.tree) {
            clearChange(change, pass, targets, mark);
        }
        targets.targets.forEach(target -> target.passes.add(pass));
        for (FailureCluster cluster : clusters) {
            if (cluster.target == null) {
                cluster.needsSolution |= cluster.blames.stream().anyMatch(blame -> blame.change.treeMark == mark);
            } else if (targets.containsTarget(cluster.target)) {
                cluster.needsSolution = true;
                cluster.causes.removeIf(cause -> isRuledOut(cluster, cause, pass, mark));
            }
        }
        model.rates.addPass(pass);
    }

    /** Records that {@code failedTargets}, or unnamed ones if that is empty, have failed in {@code failure}. It may report more later. */
    void observeFailure(ModeledBuild failure, List<String> failedTargets) {
        // Of several failed targets, the one with the fewest changes has the fewest suspects.
        List<ModeledTarget> targets = failedTargets.stream()
                .filter(name -> failure.build.affectsTarget(name) && !name.equals(ChangeSpec.ALL_TARGETS))
                .map(model::getOrCreateTarget)
                .sorted(Comparator.comparing((ModeledTarget named) -> named.cluster == null)
                        .thenComparingInt(named -> named.undecidedCount))
                .limit(MAX_EXAMINED_TARGET_COUNT)
                .toList();
        if (targets.isEmpty() && failure.suspectSets.isEmpty()) {
            findOpaqueCluster(failure).addFailure(failure, model.nowMs);
        }
        for (ModeledTarget target : targets) {
            List<ModeledChange> suspects = Stream.of(failure.tree)
                    .filter(change -> change.affectsTarget(target))
                    .toList();
            // One cause usually explains every failed target that has all the suspects of another.
            if (failure.suspectSets.stream().noneMatch(Set.copyOf(suspects)::containsAll)) {
                failure.suspectSets.add(suspects);
                addFailure(failure, target);
            }
        }
    }

    private void addFailure(ModeledBuild failure, ModeledTarget target) {
        if (target.cluster == null) {
            target.cluster = new FailureCluster(target);
            clusters.add(target.cluster);
        }
        target.cluster.addFailure(failure, model.nowMs);
        for (ModeledChange member : failure.members) {
            member.lastFailedTarget = member.affectsTarget(target) ? target : member.lastFailedTarget;
        }
    }

    /** Removes the failures that {@code filter} selects, because no change has caused them. */
    void discardFailures(BiPredicate<FailureCluster, ModeledBuild> filter) {
        for (FailureCluster cluster : clusters) {
            if (cluster.failures.removeIf(failure -> filter.test(cluster, failure))) {
                cluster.invalidateCauses();
            }
        }
    }

    /** Must follow a modification of the state or the position of {@code change}. */
    void invalidateClusters(ModeledChange change) {
        for (ModeledTarget target : change.targets) {
            if (target.cluster != null) {
                target.cluster.needsSolution = true;
            }
        }
        if (change.blamedCluster != null) {
            change.blamedCluster.needsSolution = true;
        }
    }

    /** Solves the outdated clusters, and stores the posteriors in the changes. */
    void updatePosteriors() {
        for (FailureCluster cluster : clusters) {
            if (!cluster.failures.isEmpty()
                    && (cluster.needsSolution || model.getElapsed(cluster.solvedAtMs) > SOLUTION_PERIOD)) {
                ClusterPosterior.solveCluster(model, cluster);
            }
            if (cluster.failures.isEmpty() && cluster.target != null) {
                cluster.target.cluster = null;
            }
        }
        clusters.removeIf(cluster -> cluster.failures.isEmpty());
        model.rates.setOpenFlakeCount(
                clusters.stream().mapToDouble(cluster -> cluster.flakeCount).sum());
        for (ModeledChange change : model.getChanges()) {
            change.blame = 0;
            change.failureRisk = 0;
            change.topBlame = 0;
            change.blamedCluster = null;
            change.blamedPartner = null;
            if (change.provenCluster != null && !isProven(change, change.provenCluster)) {
                change.provenCluster = null;
                invalidateClusters(change);
            }
        }
        for (FailureCluster cluster : clusters) {
            for (Blame blame : cluster.blames) {
                if (blame.change.isUndecided()) {
                    addBlame(cluster, blame);
                }
            }
        }
    }

    private static boolean isProven(ModeledChange change, FailureCluster cluster) {
        return !cluster.failures.isEmpty()
                && cluster.blames.stream()
                        .anyMatch(blame -> blame.change == change && blame.defectProbability > MIN_SUSPECT_BLAME);
    }

    private void addBlame(FailureCluster cluster, Blame blame) {
        ModeledChange change = blame.change;
        double probability = Math.min(1, blame.probability);
        change.blame = 1 - (1 - change.blame) * (1 - probability);
        change.failureRisk = 1 - (1 - change.failureRisk) * (1 - Math.min(1, blame.failureRisk));
        if (probability > change.topBlame) {
            change.topBlame = probability;
            change.blamedCluster = cluster;
            change.blamedPartner = blame.partner;
        }
        if (blame.defectProbability > MIN_PROVEN_PROBABILITY && change.provenCluster == null) {
            change.provenCluster = cluster;
            invalidateClusters(change);
        }
    }

    private void clearChange(ModeledChange change, ModeledBuild pass, TargetMarks targets, long mark) {
        for (int index = 0; change.unclearedCount > 0 && index < change.targets.length; index++) {
            if (!change.isCleared[index] && targets.containsTarget(change.targets[index])) {
                change.isCleared[index] = true;
                change.unclearedCount--;
            }
        }
        for (ChangePair pair : change.pairs) {
            if (!pair.isTested
                    && (change.memberMark == mark || targets.containsTarget(pair.target))
                    && pass.containsMarked(pair.getPartner(change), mark)) {
                pair.isTested = true;
                change.isConflictRiskOutdated = true;
                pair.getPartner(change).isConflictRiskOutdated = true;
                model.rates.addTestedPair(pair.later);
            }
        }
    }

    private static boolean isRuledOut(FailureCluster cluster, FailureCause cause, ModeledBuild pass, long mark) {
        if (!pass.containsMarked(cause.change, mark)) {
            return false;
        }
        return switch (cause.kind) {
            case DEFECT -> true;
            case INTERMITTENT -> {
                cause.odds /= 2;
                yield cause.odds < MIN_INTERMITTENT_ODDS;
            }
            case UNKNOWN -> {
                // It may still explain the failures that were funded after this pass.
                cluster.needsCauses |= cause.change.isUndecided() && cause.change.blame > MIN_SUSPECT_BLAME;
                yield true;
            }
            case CONFLICT, PREREQUISITE -> pass.containsMarked(cause.partner, mark) == (cause.kind == Kind.CONFLICT);
        };
    }

    /** Returns the cluster of the likeliest suspects of {@code failure}, merged with other likely ones while that stays small. */
    private FailureCluster findOpaqueCluster(ModeledBuild failure) {
        Map<FailureCluster, Double> risks = new LinkedHashMap<>();
        double totalRisk = failure.flakeHazard;
        long mark = model.createMark();
        failure.markTree(mark);
        for (ModeledChange member : failure.members) {
            totalRisk += member.defectRisk + member.conflictRisk;
        }
        for (FailureCluster cluster : clusters) {
            double risk = cluster.target == null ? computeSharedRisk(cluster, mark) : 0;
            totalRisk += risk;
            risks.put(cluster, risk);
        }
        double minRisk = MIN_CLUSTER_SHARE * totalRisk;
        List<FailureCluster> likelyClusters = risks.entrySet().stream()
                .filter(entry -> entry.getValue() > minRisk)
                .sorted(Map.Entry.<FailureCluster, Double>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
        if (likelyClusters.isEmpty()) {
            clusters.add(new FailureCluster(null));
            return clusters.get(clusters.size() - 1);
        }
        FailureCluster result = likelyClusters.get(0);
        for (FailureCluster other : likelyClusters.subList(1, likelyClusters.size())) {
            if (result.failures.size() + other.failures.size() <= MAX_MERGED_FAILURE_COUNT) {
                result.failures.addAll(other.failures);
                other.failures.clear();
                clusters.remove(other);
            }
        }
        return result;
    }

    private double computeSharedRisk(FailureCluster cluster, long mark) {
        if (cluster.blames.isEmpty() && cluster.needsSolution && !cluster.failures.isEmpty()) {
            ClusterPosterior.solveCluster(model, cluster);
        }
        double risk = 0;
        for (Blame blame : cluster.blames) {
            risk += blame.change.treeMark == mark ? blame.probability : 0;
        }
        return risk;
    }
}
