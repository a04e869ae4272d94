package io.mergeq.planner.inference;

import java.util.Arrays;

/** What passed builds have shown about one change on one target. */
final class TargetEntry {
    private static final ChangeBelief[] NO_PARTNERS = {};

    private static final double MIN_PRESENCE = 0.1;

    final ChangeBelief change;
    final TargetState target;
    int passCount;

    /** Whether the change may need one of its dependencies: it has some, and no probe with it has passed. */
    boolean mayHavePrerequisite;

    /** The earlier changes on the target that no passed build has combined with this one, oldest first. */
    ChangeBelief[] untestedPartners;

    /** Creates the next entry of {@code target}, which may conflict with the newest {@code maxPartnerCount} others. */
    TargetEntry(ChangeBelief change, TargetState target, int maxPartnerCount) {
        this.change = change;
        this.target = target;
        int count = Math.min(maxPartnerCount, target.entries.size());
        this.mayHavePrerequisite = count > 0;
        this.untestedPartners = count == 0 ? NO_PARTNERS : new ChangeBelief[count];
        for (int index = 0; index < count; index++) {
            ChangeBelief partner = target.entries.get(target.entries.size() - count + index).change;
            untestedPartners[index] = partner;
            change.untestedPairWeight += change.getPairWeight(partner);
        }
    }

    /** Rules out the defect, and the conflicts that {@code tree} exercised. */
    void observePass(BuildTree tree) {
        if (passCount++ == 0) {
            change.untestedTargetCount--;
            change.markStale();
        }
        mayHavePrerequisite &= !tree.isProbe;
        int remainingCount = 0;
        // A conflict with a partner that will not land is harmless, but may still be the explanation of a failure.
        for (ChangeBelief partner : untestedPartners) {
            if (partner.isInTree(tree)
                    || (partner.getPresenceProbability() < MIN_PRESENCE
                            && change.getBlameProbability() < MIN_PRESENCE
                            && change.suspicions.stream()
                                    .allMatch(suspicion -> suspicion.involvement < MIN_PRESENCE))) {
                change.untestedPairWeight -= change.getPairWeight(partner);
            } else {
                untestedPartners[remainingCount++] = partner;
            }
        }
        if (remainingCount < untestedPartners.length) {
            untestedPartners = remainingCount == 0 ? NO_PARTNERS : Arrays.copyOf(untestedPartners, remainingCount);
            change.markStale();
        }
    }
}
