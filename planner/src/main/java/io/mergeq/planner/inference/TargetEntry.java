package io.mergeq.planner.inference;

import java.util.Arrays;

/** What passed builds have shown about one change on one target. */
final class TargetEntry {
    private static final ChangeBelief[] NO_PARTNERS = {};

    final ChangeBelief change;
    final TargetState target;
    int passCount;

    final PrerequisiteCandidates prerequisites;

    // What the builds before a hold add to the prior odds.
    double retainedDefectOdds;
    double retainedIntermittentOdds;

    /** The earlier changes on the target that no passed build has combined with this one, oldest first. */
    ChangeBelief[] untestedPartners;

    /** This entry's part of {@link ChangeBelief#untestedPairWeight}. */
    private double untestedPairWeight;

    /** Creates an entry of {@code target}, which may conflict with the preceding {@code maxPartnerCount} others. */
    TargetEntry(ChangeBelief change, TargetState target, int maxPartnerCount) {
        this.change = change;
        this.target = target;
        int aheadCount = target.countAhead(change);
        int count = Math.min(maxPartnerCount, aheadCount);
        this.untestedPartners = count == 0 ? NO_PARTNERS : new ChangeBelief[count];
        for (int index = 0; index < count; index++) {
            ChangeBelief partner = target.entries.get(aheadCount - count + index).change;
            untestedPartners[index] = partner;
            untestedPairWeight += change.getPairWeight(partner);
        }
        change.untestedPairWeight += untestedPairWeight;
        this.prerequisites = new PrerequisiteCandidates(this, untestedPartners);
    }

    double getDefectOdds() {
        return change.defectPrior / change.targetCount + retainedDefectOdds;
    }

    double getIntermittentOdds() {
        return change.intermittentPrior / change.targetCount + retainedIntermittentOdds;
    }

    void addPartner(ChangeBelief partner) {
        untestedPartners = Arrays.copyOf(untestedPartners, untestedPartners.length + 1);
        untestedPartners[untestedPartners.length - 1] = partner;
        untestedPairWeight += change.getPairWeight(partner);
        change.untestedPairWeight += change.getPairWeight(partner);
    }

    /** Rules out the defect, and the conflicts that {@code tree} exercised. */
    void observePass(BuildTree tree) {
        if (passCount++ == 0) {
            change.untestedTargetCount--;
            change.markStale();
        }
        int remainingCount = 0;
        double remainingWeight = 0;
        for (ChangeBelief partner : untestedPartners) {
            if (!partner.isInTree(tree)) {
                // A conflict with a partner that will not land is harmless, but may still explain a failure.
                untestedPartners[remainingCount++] = partner;
                remainingWeight += change.getPairWeight(partner) * partner.getPresenceProbability();
            }
        }
        if (remainingCount < untestedPartners.length) {
            untestedPartners = remainingCount == 0 ? NO_PARTNERS : Arrays.copyOf(untestedPartners, remainingCount);
        }
        if (remainingWeight != untestedPairWeight) {
            change.untestedPairWeight += remainingWeight - untestedPairWeight;
            untestedPairWeight = remainingWeight;
            change.markStale();
        }
    }
}
