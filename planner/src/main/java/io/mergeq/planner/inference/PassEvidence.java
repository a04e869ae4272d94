package io.mergeq.planner.inference;

import java.util.Arrays;

/** The causes of one {@link TargetEntry} that passes have not ruled out. Instances share their arrays, so no array is modified. */
final class PassEvidence {
    private static final ChangeBelief[] NO_PARTNERS = {};

    int passCount;

    /** The earlier changes on the target that no pass has combined with the entry's change, oldest first. */
    ChangeBelief[] untestedPartners;

    PassEvidence(int passCount, ChangeBelief[] untestedPartners) {
        this.passCount = passCount;
        this.untestedPartners = untestedPartners.length == 0 ? NO_PARTNERS : untestedPartners;
    }

    void addPartner(ChangeBelief partner) {
        untestedPartners = Arrays.copyOf(untestedPartners, untestedPartners.length + 1);
        untestedPartners[untestedPartners.length - 1] = partner;
    }

    /** Rules out the defect, and the conflicts that {@code tree} exercised. */
    void observePass(BuildTree tree) {
        passCount++;
        int remainingCount = 0;
        for (ChangeBelief partner : untestedPartners) {
            remainingCount += partner.isInTree(tree) ? 0 : 1;
        }
        if (remainingCount < untestedPartners.length) {
            ChangeBelief[] remaining = remainingCount == 0 ? NO_PARTNERS : new ChangeBelief[remainingCount];
            for (int source = 0, destination = 0; destination < remainingCount; source++) {
                if (!untestedPartners[source].isInTree(tree)) {
                    remaining[destination++] = untestedPartners[source];
                }
            }
            untestedPartners = remaining;
        }
    }
}
