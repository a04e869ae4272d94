package io.mergeq.planner.inference;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A summary of what the failures say about one change. It outlasts a hold, which invalidates the change's builds. */
public final class RetainedEvidence {
    /** The factor on a partner's odds for each failure, attributed to the change, of a build without that partner. */
    private static final double UNEXPLAINED_FAILURE_FACTOR = 0.02;

    private static final double MIN_RISK = 0.05;

    /** The failing target, or null if the failures name none. */
    final @Nullable String target;

    /** The failing test, or the empty string. */
    final String test;

    final double risk;

    /** The part of {@link #risk} that is due to an intermittent defect. */
    final double intermittentRisk;

    /** The share of {@link #risk} that is due to a conflict with one of the keys of {@link #oddsByPartner}. */
    private double conflictShare;

    private final Map<ChangeBelief, Double> oddsByPartner = new LinkedHashMap<>();

    private RetainedEvidence(ChangeBelief change) {
        this.target = change.findFailingTarget();
        FailureGroup group = change.findMainGroup();
        this.test = group == null ? "" : group.test;
        this.risk = change.getVerdictRisk();
        this.intermittentRisk = change.getIntermittentProbability();
        this.conflictShare = change.getConflictShare();
    }

    /** After a hold, a conflict with a landed change looks like a defect, so only {@code earlier} knows its partner. */
    static RetainedEvidence of(ChangeBelief change, @Nullable Suspicion suspicion, @Nullable RetainedEvidence earlier) {
        RetainedEvidence evidence = new RetainedEvidence(change);
        if (earlier != null && evidence.conflictShare < 0.5) {
            evidence.conflictShare = earlier.conflictShare * (1 - evidence.conflictShare);
            evidence.oddsByPartner.putAll(earlier.oddsByPartner);
        } else if (suspicion != null) {
            evidence.addPartners(suspicion);
        }
        return evidence;
    }

    public boolean isSuspect() {
        return risk > MIN_RISK;
    }

    ConflictEstimate estimateConflict() {
        return ConflictEstimate.of(oddsByPartner, conflictShare);
    }

    private void addPartners(Suspicion suspicion) {
        TargetState failedTarget = suspicion.group.target;
        for (TargetEntry entry : suspicion.change.entries) {
            if (failedTarget == null || entry.target == failedTarget) {
                for (ChangeBelief partner : entry.getEvidence(suspicion.group.test).untestedPartners) {
                    oddsByPartner.merge(partner, suspicion.change.getConflictOdds(partner), Double::sum);
                }
            }
        }
        oddsByPartner.replaceAll((partner, odds) -> odds * computeLikelihood(suspicion, partner));
    }

    private static double computeLikelihood(Suspicion suspicion, ChangeBelief partner) {
        double likelihood = 1;
        for (long mask = suspicion.explainedFailures; mask != 0; mask &= mask - 1) {
            BuildTree tree = suspicion
                    .group
                    .failures
                    .get(Long.numberOfTrailingZeros(mask))
                    .tree();
            likelihood *= tree.containsChange(partner) ? 1 : UNEXPLAINED_FAILURE_FACTOR;
        }
        return likelihood;
    }
}
