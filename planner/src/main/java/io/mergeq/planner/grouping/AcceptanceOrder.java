package io.mergeq.planner.grouping;

import io.mergeq.core.model.ChangeSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the earlier of two conflicting changes win. No later neighbor enters the queue ahead of an <i>ordered</i> change, and that change is
 * not held as a suspect, until it is shown to fail without any later change. A change is ordered if a fault has displaced it, or if it was not
 * accepted while the arrivals overloaded the queue. For the others, the order would double or triple the latency: see
 * journal/groups-order.md.
 */
final class AcceptanceOrder {
    private static final double MIN_OVERTAKEN_BLAME = 0.9;
    private static final double MIN_ISOLATED_BLAME = 0.4;

    private AcceptanceOrder() {}

    static boolean isOrdered(ChangeModel model, ModeledChange change) {
        return !model.load.isInHighLoadPeriod(change.acceptedAtMs) || change.wasDisplaced;
    }

    /** Returns the value of {@link ModeledChange#keepsOrder}, which must be current for the parent of {@code change}. */
    static boolean keepsOrder(ChangeModel model, ModeledChange change) {
        ModeledChange parent = change.getParent();
        boolean isExpectedToFail = change.hasOwnFailure
                && (change.blame > MIN_OVERTAKEN_BLAME || ChangeRisks.needsVerdict(change, MIN_OVERTAKEN_BLAME));
        return isOrdered(model, change)
                && change.isBuildable
                && !isExpectedToFail
                && (parent == null || parent.keepsOrder || parent.isQueuedForLanding());
    }

    /**
     * Returns whether {@code change} has a part in the failure of {@code build} on {@code failedTargets}, unless that is a flake. Besides its
     * stack, the tree may have one change on those targets that is verified and lands first. Two could conflict with each other.
     */
    static boolean isOwnFailure(ModeledBuild build, ModeledChange change, List<String> failedTargets) {
        List<String> targets = failedTargets.isEmpty() ? change.spec.targets() : failedTargets;
        List<ModeledChange> others = Stream.of(build.tree)
                .filter(other -> !other.isLanded() && affectsAny(other.spec, targets))
                .collect(Collectors.toCollection(ArrayList::new));
        boolean isSuspect = others.contains(change);
        for (ModeledChange ancestor = change; ancestor != null; ancestor = ancestor.getParent()) {
            others.remove(ancestor);
        }
        return isSuspect
                && others.size() <= 1
                && others.stream().allMatch(other -> other.unclearedCount == 0 && landsFirst(other, change));
    }

    /** Returns whether the next probe of {@code change} must be able to give it an own failure, because its neighbors wait for one. */
    static boolean needsMinimalProbe(ModeledChange change) {
        return change.keepsOrder && !change.hasOwnFailure && change.blame > MIN_ISOLATED_BLAME;
    }

    /** The landed changes are first, then those in the queue that may land, and then the others in order of acceptance. */
    static boolean landsFirst(ModeledChange first, ModeledChange second) {
        int firstStage = getStage(first);
        int secondStage = getStage(second);
        if (firstStage != secondStage) {
            return firstStage < secondStage;
        }
        return firstStage == 1 ? first.rank < second.rank : first.precedes(second);
    }

    /** Returns whether {@code change} would overtake an earlier neighbor that keeps its order, if it were in the queue. */
    static boolean overtakesNeighbor(ChangeModel model, ModeledChange change) {
        for (ModeledChange other : change.neighbors) {
            // A build that was funded after the pass has failed on the broken target, so the change may be the fix.
            if (other.keepsOrder
                    && other.awaitsAdmission
                    && other.precedes(change)
                    && !(other.hasMainlineFault && model.lastFaultyBuildFundedAtMs > change.lastPassFundedAtMs)) {
                return true;
            }
        }
        return false;
    }

    private static int getStage(ModeledChange change) {
        return change.isLanded() ? 0 : change.isQueuedForLanding() ? 1 : 2;
    }

    private static boolean affectsAny(ChangeSpec spec, List<String> targets) {
        return spec.affectsAllTargets()
                || targets.stream()
                        .anyMatch(target -> target.equals(ChangeSpec.ALL_TARGETS) || spec.affectsTarget(target));
    }
}
