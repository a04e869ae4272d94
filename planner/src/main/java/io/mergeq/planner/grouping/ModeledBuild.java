package io.mergeq.planner.grouping;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.state.Build;
import java.util.ArrayList;
import java.util.List;

/** A build of modelled changes. */
final class ModeledBuild {
    /** The risk of a member for which a test counts as one unit of information. */
    private static final double FULL_INFORMATION_RISK = 0.03;

    final Build build;
    final BuildId id;
    final long fundedAtMs;
    final List<ModeledChange> members;

    /** The members and the included changes. */
    final ModeledChange[] tree;

    /** The included changes that are still undecided. */
    final List<ModeledChange> included;

    /** The changes that a path omits, and that are still in the queue. */
    final List<ModeledChange> omitted;

    /** The suspects of each failed target that the inference has recorded. */
    final List<List<ModeledChange>> suspectSets = new ArrayList<>(0);
    /** The members for which the build has failed, although it may still run. */
    final List<ModeledChange> failedMembers = new ArrayList<>(0);

    /** The tests that the build has reported as failed while it ran. */
    List<FailedTest> reportedTests = List.of();

    final boolean isProbe;
    final double flakeHazard;

    /** The work of the targets, relative to that of one change. */
    double work = 1;

    /** Relative to that of a single build. */
    double expectedDuration;

    /** The hazard from the priors of the other changes than the first member. */
    double baseHazard;

    /** The same, with the failures that the known suspects would cause. */
    double hazard;

    /** The lowest value of {@link #hazard} since the build was funded. */
    double minHazard = Double.POSITIVE_INFINITY;

    /** The probability that a pass lands the members. */
    double probability;

    long signature;

    /** When the build was first seen to wait only for changes that it omits. */
    long blockedSinceMs = Long.MAX_VALUE;

    private final long mainlineLength;

    ModeledBuild(Build build, List<ModeledChange> members, List<ModeledChange> included, List<ModeledChange> omitted) {
        this.build = build;
        this.id = build.getId();
        this.fundedAtMs = build.getSpec().fundedAtMs();
        this.mainlineLength = build.getSpec().mainlineLength();
        this.isProbe = build.getKind() == BuildKind.PROBE;
        this.members = members;
        this.included = included;
        this.omitted = omitted;
        List<ModeledChange> changes = new ArrayList<>(included);
        changes.addAll(members);
        this.tree = changes.toArray(ModeledChange[]::new);
        this.flakeHazard =
                members.stream().mapToDouble(member -> member.flakeHazard).sum();
    }

    boolean isRunning() {
        return build.getRecord().state() == BuildState.RUNNING;
    }

    boolean hasPassed() {
        return build.getRecord().result() == BuildResult.PASSED;
    }

    /** Returns whether this is a group that still runs after a failure. A single build must reach its end, to count for a verdict. */
    boolean isFailingGroup() {
        return isRunning() && members.size() > 1 && !failedMembers.isEmpty();
    }

    boolean canLand() {
        return ((isRunning() && !isFailingGroup()) || hasPassed())
                && build.isEligibleForLanding()
                && members.stream().anyMatch(member -> member.isQueued);
    }

    /** Returns whether at most one member is in the queue, or those members are exactly one {@link Group}. */
    boolean isOfCurrentGroup() {
        if (members.size() == 1) {
            return true;
        }
        List<ModeledChange> queued =
                members.stream().filter(member -> member.isQueued).toList();
        Group group = queued.isEmpty() ? null : queued.get(0).group;
        return queued.size() <= 1
                || (group != null
                        && group.members.stream()
                                .filter(member -> member.isQueued)
                                .toList()
                                .equals(queued));
    }

    boolean hasOnMainline(ModeledChange change) {
        return change.mainlineIndex < mainlineLength;
    }

    boolean testsTarget(ModeledTarget target) {
        return build.affectsTarget(target.name);
    }

    /** Gives {@code mark} to the changes of the tree, for {@link #containsMarked}. */
    void markTree(long mark) {
        for (ModeledChange change : tree) {
            change.treeMark = mark;
        }
    }

    boolean containsMarked(ModeledChange change, long mark) {
        return change.treeMark == mark || hasOnMainline(change);
    }

    /** Returns about the number of unverified members. */
    double computeInformation(ChangeModel model) {
        double information = 0;
        for (ModeledChange member : members) {
            information += member.isUndecided() && !failedMembers.contains(member)
                    ? Math.min(1, ChangeRisks.getTestRisk(model, member) / FULL_INFORMATION_RISK)
                    : 0;
        }
        return information;
    }

    /** Returns the share of the expected duration that is still to run. */
    double getRemainingShare(ChangeModel model) {
        return Math.max(0, 1 - model.getElapsed(fundedAtMs) / expectedDuration);
    }
}
