package io.mergeq.planner.inference;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What one {@link FailureGroup} says about one change. Its probabilities are those in excess of the prior, which
 * {@link ChangeBelief} accounts for as untested risk. A change whose failures another one explains is therefore no suspect.
 */
final class Suspicion {
    final ChangeBelief change;
    final FailureGroup group;

    /** The factor by which the other groups raised the odds of the change's causes. */
    final double priorFactor;

    /** Empty once the group is solved. */
    List<Cause> causes = new ArrayList<>(4);

    /** The probability that the change is unsound, and that this explains a failure of the group. */
    double attributedRisk;

    /** The same without any hint, because a hint must not decide a verdict. */
    double verdictRisk;

    /** The probability that a cause of the change explains a failure, also one that is harmless. */
    double involvement;

    // The parts of attributedRisk that are due to a conflict, and to an intermittent defect.
    double conflictRisk;
    double intermittentRisk;

    /** The probability that the change fails only without one of its dependencies. */
    double prerequisiteProbability;

    /** Bit i is set if the change is unsound in sample i of the group's joint posterior. */
    long samples;

    /** The failures that the change's likeliest cause explains. */
    long explainedFailures;

    double likeliestCauseProbability;

    Suspicion(ChangeBelief change, FailureGroup group, double priorFactor) {
        this.change = change;
        this.group = group;
        this.priorFactor = priorFactor;
    }

    long getExplainableFailures() {
        long mask = 0;
        for (Cause cause : causes) {
            mask |= cause.failureMask;
        }
        return mask;
    }

    /** Computes the other fields from the posterior of the {@link #causes}. */
    void summarizeCauses(SplittableRandom random) {
        double noCauseProbability = 1;
        for (Cause cause : causes) {
            noCauseProbability -= cause.probability;
        }
        for (Cause cause : causes) {
            double excess = cause.probability - Math.max(0, noCauseProbability) * cause.priorOdds;
            if (excess <= 0) {
                continue;
            }
            double risk = excess * cause.getHarmProbability();
            attributedRisk = Math.min(1, attributedRisk + risk);
            involvement += excess;
            conflictRisk += cause.kind == Cause.Kind.CONFLICT ? risk : 0;
            intermittentRisk += cause.kind == Cause.Kind.INTERMITTENT ? risk : 0;
            prerequisiteProbability += cause.kind == Cause.Kind.PREREQUISITE ? excess : 0;
            // No path may land both changes of a real conflict, so its samples are kept while the partner is likely to
            // land.
            samples |= cause.samples == 0 || (cause.kind == Cause.Kind.CONFLICT && cause.getHarmProbability() > 0.5)
                    ? cause.samples
                    : Samples.drawShare(cause.samples, cause.getHarmProbability(), random);
            if (excess > likeliestCauseProbability) {
                likeliestCauseProbability = excess;
                explainedFailures = cause.failureMask;
            }
        }
        verdictRisk = attributedRisk;
        causes = List.of();
    }

    /** Takes what guides speculation from {@code hinted}, the same suspicion with hints, and keeps what decides verdicts. */
    void applyHints(Suspicion hinted) {
        attributedRisk = hinted.attributedRisk;
        conflictRisk = hinted.conflictRisk;
        samples = hinted.samples;
    }

    double getConflictShare() {
        return conflictRisk == 0 ? 0 : Math.min(1, conflictRisk / attributedRisk);
    }

    /** Returns the odds of {@link #verdictRisk} without the influence of other groups, which must not get it back. */
    double getOwnOdds() {
        return verdictRisk / (1.0001 - verdictRisk) / priorFactor;
    }
}
