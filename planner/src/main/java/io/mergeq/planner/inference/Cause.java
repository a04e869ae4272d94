package io.mergeq.planner.inference;

/** A hidden reason for some failures of a group. Those of one change that explain the same failures are merged. */
final class Cause {
    /** When the cause fails a build that contains its change and exercises its target. */
    enum Kind {
        /** Always. */
        DEFECT,
        /** If the build also contains one particular dependency. */
        CONFLICT,
        /** If the build omits one particular dependency. */
        PREREQUISITE,
        /** In half of the builds, at random. */
        INTERMITTENT
    }

    final Kind kind;

    /** The failures of the group that the cause would explain. */
    final long failureMask;

    /** The odds of the cause, given the passed builds, the other groups and the hints. */
    double odds;

    /** The same before the other groups, and before the hints to its own change. */
    double priorOdds;

    /** The part of {@link #odds} in which the cause is active on the tree that its change would land on. */
    double harmfulOdds;

    /** The posterior probability. */
    double probability;

    /** The joint samples in which the cause is real. */
    long samples;

    Cause(Kind kind, long failureMask) {
        this.kind = kind;
        this.failureMask = failureMask;
    }

    double getHarmProbability() {
        return harmfulOdds / odds;
    }
}
