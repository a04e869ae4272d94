package io.mergeq.planner.inference;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hidden reason for builds to fail: one change is broken on one of a set of targets, possibly only with or without a
 * partner. A cause starts with all the targets that it could concern. Passed builds remove targets, and failed builds
 * split it, so that every build so far has exercised either all of its targets or none.
 */
final class Cause {
    /** When the cause is active, given that its owner is in the tree. */
    enum Kind {
        /** Always. */
        DEFECT,
        /** If the partner is in the tree. */
        CONFLICT,
        /** If the partner is not in the tree. */
        PREREQUISITE
    }

    private static final double MAX_ODDS = 1e9;

    final ChangeBelief owner;
    final Kind kind;

    /** The dependency that a conflict or prerequisite concerns; the owner itself for a defect. */
    final ChangeBelief partner;

    /** Indexes into the owner's targets. The set is replaced, never mutated, because it may be shared. */
    private BitSet targets;

    private double priorProbability;

    /** Whether a failed build has named the targets. */
    boolean named;

    /** The groups that hold a failure which this cause would explain. */
    List<FailureGroup.Membership> memberships = List.of();

    Cause(ChangeBelief owner, Kind kind, ChangeBelief partner, BitSet targets, double priorProbability) {
        this.owner = owner;
        this.kind = kind;
        this.partner = partner;
        this.targets = targets;
        this.priorProbability = priorProbability;
    }

    /** Returns the probability before the evidence of failed builds, which is 0 once the cause is ruled out. */
    double getPriorProbability() {
        return priorProbability;
    }

    double getProbability() {
        return getProbabilityWithout(null);
    }

    /** Returns the probability given the evidence of every group but that of {@code ignored}. */
    double getProbabilityWithout(FailureGroup.@Nullable Membership ignored) {
        double odds = priorProbability / (1 - priorProbability);
        for (FailureGroup.Membership membership : memberships) {
            if (membership != ignored) {
                odds = Math.min(MAX_ODDS, odds * membership.likelihoodRatio);
            }
        }
        return odds / (1 + odds);
    }

    /** Returns the probability that this cause, if real, is active on the tree that its owner would land on. */
    double getHarmProbability() {
        if (kind == Kind.DEFECT) {
            return 1;
        }
        return kind == Kind.CONFLICT ? partner.getSoundProbability() : 1 - partner.getSoundProbability();
    }

    int getFirstTargetIndex() {
        return targets.nextSetBit(0);
    }

    boolean isActiveIn(BuildTree tree) {
        return kind == Kind.DEFECT || tree.containsChange(partner) == (kind == Kind.CONFLICT);
    }

    /** Returns the fraction of this cause's targets that are in {@code selected}. */
    double getOverlap(BitSet selected) {
        if (!targets.intersects(selected)) {
            return 0;
        }
        int count = targets.cardinality();
        return count == 1
                ? 1
                : 1 - (double) TargetSets.computeDifference(targets, selected).cardinality() / count;
    }

    /** Rules out the {@code passedTargets}. */
    void clearTargets(BitSet passedTargets) {
        double overlap = getOverlap(passedTargets);
        if (overlap > 0) {
            targets = overlap < 1 ? TargetSets.computeDifference(targets, passedTargets) : targets;
            scalePrior(1 - overlap);
        }
    }

    void scalePrior(double factor) {
        priorProbability *= factor;
        markStale();
    }

    /** Narrows this cause to {@code selected}, and returns a new cause for its other targets if it has any. */
    @Nullable
    Cause splitOffOutside(BitSet selected) {
        double overlap = getOverlap(selected);
        if (overlap == 1) {
            return null;
        }
        Cause remainder = new Cause(
                owner,
                kind,
                partner,
                TargetSets.computeDifference(targets, selected),
                priorProbability * (1 - overlap));
        for (FailureGroup.Membership membership : memberships) {
            membership.group.addCause(remainder, membership.failureMask);
        }
        targets = TargetSets.computeDifference(targets, remainder.targets);
        scalePrior(overlap);
        return remainder;
    }

    /** Schedules the recomputation of everything that depends on this cause. */
    void markStale() {
        owner.markStale();
        for (FailureGroup.Membership membership : memberships) {
            membership.group.markStale();
        }
    }
}
