package io.mergeq.planner.grouping;

/** Two changes with a common target that were accepted at about the same time, and so may conflict. Both list the pair until it is tested. */
final class ChangePair {
    final ModeledChange earlier;
    final ModeledChange later;
    /** One of the common targets, which stands for all in a build that has neither change as a member. */
    final ModeledTarget target;
    /** Whether a passed build has combined the two changes. */
    boolean isTested;

    ChangePair(ModeledChange earlier, ModeledChange later, ModeledTarget target) {
        this.earlier = earlier;
        this.later = later;
        this.target = target;
    }

    ModeledChange getPartner(ModeledChange change) {
        return change == earlier ? later : earlier;
    }

    double getConflictRisk() {
        return isTested ? 0 : later.conflictPrior / later.initialPartnerCount;
    }
}
