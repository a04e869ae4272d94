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

    final Suspicion suspicion;
    final Kind kind;

    /** The failures of the group that the cause would explain. */
    final long failureMask;

    /** The odds of the cause, given the passed builds. */
    double odds;

    /** The part of {@link #odds} in which the cause is active on the tree that its change would land on. */
    double harmfulOdds;

    // Temporary storage of GroupSampler.

    double probabilitySum;

    Cause(Suspicion suspicion, Kind kind, long failureMask) {
        this.suspicion = suspicion;
        this.kind = kind;
        this.failureMask = failureMask;
    }

    boolean explainsFailure(int failureIndex) {
        return (failureMask >>> failureIndex & 1) != 0;
    }

    /** Adds to {@link #probabilitySum}. Of two real causes of one change, only the more harmful one counts. */
    void addProbability(double probability) {
        Cause real = suspicion.realCause;
        if (real == null) {
            probabilitySum += probability;
        } else if (real.getHarmProbability() < getHarmProbability()) {
            probabilitySum += probability;
            real.probabilitySum -= probability;
        }
    }

    double getHarmProbability() {
        return harmfulOdds / odds;
    }
}
