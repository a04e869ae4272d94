package io.mergeq.planner.inference;

import io.mergeq.core.model.ChangeId;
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
    /** With this minimum, half of the changes that get candidates have a conflict. See {@code journal/next-steps.md}. */
    public static final double MIN_CONFLICT_PROBABILITY = 0.3;

    static final ConflictEstimate NONE = new ConflictEstimate(null, List.of());

    private static final int MAX_CANDIDATE_COUNT = 5;
    private static final double MIN_NAMING_PROBABILITY = 0.95;

    /** Creates the estimate for a change that has a conflict with {@code conflictProbability}. */
    static ConflictEstimate of(Map<ChangeBelief, Double> partnerOdds, double conflictProbability) {
        Map<ChangeBelief, Double> oddsByPartner = new LinkedHashMap<>(partnerOdds);
        oddsByPartner.keySet().removeIf(partner -> !partner.isLanded());
        double totalOdds =
                oddsByPartner.values().stream().mapToDouble(Double::doubleValue).sum();
        List<ChangeBelief> ranked = oddsByPartner.keySet().stream()
                .filter(partner -> !partner.getId().equals(ChangeId.MAINLINE))
                .sorted(Comparator.comparingDouble((ChangeBelief partner) -> oddsByPartner.getOrDefault(partner, 0.0))
                        .thenComparingLong(ChangeBelief::getRank)
                        .reversed())
                .limit(MAX_CANDIDATE_COUNT)
                .toList();
        if (ranked.isEmpty() || conflictProbability < MIN_CONFLICT_PROBABILITY) {
            return NONE;
        }
        double bestOdds = oddsByPartner.getOrDefault(ranked.get(0), 0.0);
        if (conflictProbability * bestOdds >= MIN_NAMING_PROBABILITY * totalOdds) {
            return new ConflictEstimate(ranked.get(0).spec.id(), List.of());
        }
        return new ConflictEstimate(
                null, ranked.stream().map(partner -> partner.spec.id()).toList());
    }
}
