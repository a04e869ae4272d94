package io.mergeq.planner.inference;

import io.mergeq.core.queue.ChangeId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The landed changes that an unsound change may conflict with.
 *
 * @param conflictsWith the other change, if the evidence leaves little doubt
 * @param candidates otherwise the likeliest ones, in that order; empty if a conflict is unlikely
 */
public record ConflictEstimate(@Nullable ChangeId conflictsWith, List<ChangeId> candidates) {
    static final ConflictEstimate NONE = new ConflictEstimate(null, List.of());

    private static final int MAX_CANDIDATE_COUNT = 5;
    private static final double MIN_NAMING_PROBABILITY = 0.95;
    private static final double MIN_LISTING_PROBABILITY = 0.02;

    /** The factor on a partner's odds for each failure, blamed on the change, of a build without that partner. */
    private static final double UNEXPLAINED_FAILURE_FACTOR = 0.02;

    static ConflictEstimate of(Suspicion suspicion) {
        ChangeBelief change = suspicion.change;
        TargetState failedTarget = suspicion.group.target;
        Map<ChangeBelief, Double> oddsByPartner = new LinkedHashMap<>();
        for (TargetEntry entry : change.entries) {
            if (failedTarget == null || entry.target == failedTarget) {
                for (ChangeBelief partner : entry.untestedPartners) {
                    oddsByPartner.merge(partner, change.getConflictOdds(partner), Double::sum);
                }
            }
        }
        oddsByPartner.keySet().removeIf(partner -> !partner.isLanded());
        oddsByPartner.replaceAll((partner, odds) -> odds * computeLikelihood(suspicion, partner));
        double totalOdds =
                oddsByPartner.values().stream().mapToDouble(Double::doubleValue).sum();
        double conflictProbability = suspicion.getConflictShare();
        List<ChangeBelief> ranked = oddsByPartner.keySet().stream()
                .filter(partner -> !partner.getId().equals(ChangeId.MAINLINE))
                .sorted(Comparator.comparingDouble((ChangeBelief partner) -> oddsByPartner.getOrDefault(partner, 0.0))
                        .thenComparingLong(ChangeBelief::getRank)
                        .reversed())
                .limit(MAX_CANDIDATE_COUNT)
                .toList();
        if (ranked.isEmpty() || conflictProbability < MIN_LISTING_PROBABILITY) {
            return NONE;
        }
        double bestOdds = oddsByPartner.getOrDefault(ranked.get(0), 0.0);
        if (conflictProbability * bestOdds >= MIN_NAMING_PROBABILITY * totalOdds) {
            return new ConflictEstimate(ranked.get(0).spec.id(), List.of());
        }
        return new ConflictEstimate(
                null, ranked.stream().map(partner -> partner.spec.id()).toList());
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
