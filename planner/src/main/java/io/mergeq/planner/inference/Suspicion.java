package io.mergeq.planner.inference;

import org.jspecify.annotations.Nullable;

/** What one {@link FailureGroup} says about one change. {@link GroupSampler} computes the fields. */
final class Suspicion {
    final ChangeBelief change;
    final FailureGroup group;

    /** The factor by which the other groups raised the odds of the change's causes. */
    final double priorFactor;

    /** The probability that the change is unsound, and that this explains a failure of the group. */
    double blame;

    /** The probability that a cause of the change explains a failure, also one that is harmless. */
    double involvement;

    // The parts of blame that are due to a conflict, and to an intermittent defect.
    double conflictBlame;
    double intermittentBlame;

    /** Bit i is set if the change is to blame in sample i of the group's joint posterior. */
    long samples;

    /** The failures that the change's likeliest cause explains. */
    long explainedFailures;

    double likeliestCauseProbability;

    // Temporary storage of GroupSampler.
    long explainableFailures;

    @Nullable
    Cause realCause;

    Suspicion(ChangeBelief change, FailureGroup group, double priorFactor) {
        this.change = change;
        this.group = group;
        this.priorFactor = priorFactor;
    }

    double getConflictShare() {
        return conflictBlame == 0 ? 0 : Math.min(1, conflictBlame / blame);
    }

    /** Returns the odds of {@link #blame} without the influence of other groups, which must not get it back. */
    double getOwnOdds() {
        return blame / (1.0001 - blame) / priorFactor;
    }
}
