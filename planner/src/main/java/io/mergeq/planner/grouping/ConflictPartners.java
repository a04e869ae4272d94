package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.planner.inference.ConflictEstimate;
import java.util.List;
import java.util.Map;

/** Names the landed changes that a failing change may conflict with. */
final class ConflictPartners {
    private static final double MIN_NAMING_PROBABILITY = 0.95;
    private static final double MIN_LISTING_PROBABILITY = 0.02;

    private static final int MAX_CANDIDATE_COUNT = 5;

    private ConflictPartners() {}

    static Command.FailChange createFailure(ModeledChange change) {
        List<Map.Entry<ChangeId, Double>> partners = change.blamedCluster == null
                ? List.of()
                : change.blamedCluster.blames.stream()
                        .filter(blame -> blame.change == change)
                        .flatMap(blame -> blame.landedPartners.entrySet().stream())
                        .filter(entry -> entry.getValue() > MIN_LISTING_PROBABILITY)
                        .sorted(Map.Entry.<ChangeId, Double>comparingByValue().reversed())
                        .limit(MAX_CANDIDATE_COUNT)
                        .toList();
        if (partners.stream().mapToDouble(Map.Entry::getValue).sum() < ConflictEstimate.MIN_CONFLICT_PROBABILITY) {
            return new Command.FailChange(change.spec.id(), null, List.of());
        }
        return partners.get(0).getValue() > MIN_NAMING_PROBABILITY
                ? new Command.FailChange(change.spec.id(), partners.get(0).getKey(), List.of())
                : new Command.FailChange(
                        change.spec.id(),
                        null,
                        partners.stream().map(Map.Entry::getKey).toList());
    }
}
