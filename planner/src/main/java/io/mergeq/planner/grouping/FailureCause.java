package io.mergeq.planner.grouping;

import org.jspecify.annotations.Nullable;

/** A hidden reason for some failures of a {@link FailureCluster}. */
final class FailureCause {
    /** When the cause fails a build that contains its change and tests its target. */
    enum Kind {
        /** Always. */
        DEFECT,
        /** In half of the builds, at random. */
        INTERMITTENT,
        /** If the build also contains the partner. */
        CONFLICT,
        /** If the build lacks the partner. */
        PREREQUISITE,
        /** If the change is a member, since its latest pass, for a reason outside the model, such as a conflict with a direct push. */
        UNKNOWN
    }

    final Kind kind;
    final ModeledChange change;

    /** The earlier change of a pair, or else {@link #change}. */
    final ModeledChange partner;

    /** The failures that the cause would explain. */
    final long failureMask;

    double odds;

    FailureCause(Kind kind, ModeledChange change, @Nullable ModeledChange partner, double odds, long failureMask) {
        this.kind = kind;
        this.change = change;
        this.partner = partner == null ? change : partner;
        this.odds = odds;
        this.failureMask = failureMask;
    }

    boolean hasPartner() {
        return partner != change;
    }
}
