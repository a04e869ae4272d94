package io.mergeq.planner.grouping;

import java.util.ArrayList;
import java.util.List;

/** The dependencies of a set of members, and the probabilities of their outcomes. */
final class PathRisks {
    private static final double MIN_SUSPECT_BLAME = 0.01;
    private static final double MAX_SUSPECT_BLAME = 0.5;
    private static final double MAX_CLUSTER_BLAME = 0.97;

    private PathRisks() {}

    /** Returns the changes in the queue that precede a member with a common target. A held member counts as being at the tail. */
    static List<ModeledChange> listDependencies(ChangeModel model, List<ModeledChange> members) {
        long mark = model.createMark();
        members.forEach(member -> member.visitMark = mark);
        List<ModeledChange> dependencies = new ArrayList<>();
        for (ModeledChange member : members) {
            long maxRank = member.isQueued ? member.rank : Long.MAX_VALUE;
            for (ModeledChange other : member.neighbors) {
                if (other.isQueued && other.rank < maxRank && other.visitMark != mark) {
                    other.visitMark = mark;
                    dependencies.add(other);
                }
            }
        }
        return dependencies;
    }

    /** Returns the negated score of the likeliest path. */
    static double computeBestHazard(ChangeModel model, List<ModeledChange> members) {
        double hazard = 0;
        for (ModeledChange dependency : listDependencies(model, members)) {
            hazard += dependency.attempt != null
                    ? 0
                    : dependency.stackRisk < 0.5 ? dependency.hazard : -Math.log(dependency.stackRisk);
        }
        return hazard;
    }

    /** Returns the probability that {@code included} land and {@code omitted} do not. */
    static double computeProbability(ChangeModel model, List<ModeledChange> included, List<ModeledChange> omitted) {
        // The suspects of one cluster are nearly mutually exclusive, so their probabilities add.
        long mark = model.createMark();
        List<FailureCluster> clusters = new ArrayList<>();
        double hazard = 0;
        for (ModeledChange change : included) {
            hazard += change.hazard;
            FailureCluster cluster = change.blamedCluster;
            if (cluster != null && change.topBlame > MIN_SUSPECT_BLAME && change.topBlame < MAX_SUSPECT_BLAME) {
                if (cluster.mark != mark) {
                    cluster.mark = mark;
                    cluster.blameSum = 0;
                    clusters.add(cluster);
                }
                cluster.blameSum += change.topBlame;
                hazard -= ModeledChange.toHazard(change.topBlame);
            }
        }
        for (FailureCluster cluster : clusters) {
            hazard += ModeledChange.toHazard(Math.min(cluster.blameSum, MAX_CLUSTER_BLAME));
        }
        for (ModeledChange change : omitted) {
            ModeledChange parent = change.getParent();
            if (change.attempt == null && (parent == null || !omitted.contains(parent))) {
                hazard -= Math.log(change.ownRisk);
            }
        }
        return Math.exp(-hazard);
    }

    /** Returns a hash of the undecided changes of a tree. Two builds of one member with the same hash have the same path. */
    static long computeSignature(List<ModeledChange> members, List<ModeledChange> included) {
        long signature = members.size() > 1 ? 1 : 0;
        for (ModeledChange change : included) {
            signature += change.getHash();
        }
        for (ModeledChange member : members) {
            signature += member.isUndecided() ? member.getHash() : 0;
        }
        return signature;
    }
}
