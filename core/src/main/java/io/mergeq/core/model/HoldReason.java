package io.mergeq.core.model;

/** Why a change is outside the dependency graph although it is not final. */
public enum HoldReason {
    /** A build of the mainline alone fails. */
    MAINLINE_BROKEN,
    /** Its builds failed after a direct push, and a build of the mainline alone has not passed yet. */
    MAINLINE_UNVERIFIED,
    /** The mainline was rewritten, and a build of it alone has not passed yet. */
    MAINLINE_REWRITTEN,
    /** A rewrite of the mainline removed content that it modifies. */
    REWRITE_CONFLICT,
    /** Its stack parent is held. */
    PARENT_HELD,
    /** A direct push or a landing extended the build graph. The change is released at once, and then affects every target. */
    GRAPH_EXTENDED,
    /** The planner considers it unsound. It is released once the conflicting changes that preceded it have left the queue. */
    SUSPECTED,
    /** Its builds fail without an earlier change that was held. It is released behind that change. */
    PREREQUISITE_HELD,
    /** Its commits are part of an earlier undecided change. It fails if that change lands, and is released otherwise. */
    CONTAINED,
    /** A restore or a recovery may have lost its cancellation or its landing. It is released once somebody confirms it. */
    UNCONFIRMED,
    /** The remote has lost its commit, and no coordinator has it. It is released when the commit is pushed again. */
    COMMIT_MISSING,
    /** The queue is overloaded, and probes test the change before it enters the graph. The planner releases it. */
    UNVERIFIED,
    /** It has a low priority, and waits for slots that no other change needs. The planner releases it. */
    DEFERRED;

    /** Returns what such a hold does to the order. A deliberate wait, in which the change may be overtaken, has {@code NONE}. */
    public Displacement getDisplacement() {
        return switch (this) {
            case SUSPECTED, UNVERIFIED, DEFERRED -> Displacement.NONE;
            case REWRITE_CONFLICT,
                    PARENT_HELD,
                    GRAPH_EXTENDED,
                    PREREQUISITE_HELD,
                    CONTAINED,
                    UNCONFIRMED,
                    COMMIT_MISSING -> Displacement.HOLD;
            case MAINLINE_BROKEN, MAINLINE_UNVERIFIED, MAINLINE_REWRITTEN -> Displacement.MAINLINE;
        };
    }

    /** Returns whether the held change is a suspect, or waits for one. */
    public boolean isCausedBySuspect() {
        return this == SUSPECTED || this == PREREQUISITE_HELD;
    }

    /** Returns whether a change that is held for this reason may still be in the tree of a probe. */
    public boolean allowsProbes() {
        return isCausedBySuspect() || this == PARENT_HELD || this == UNVERIFIED;
    }

    /** Returns whether {@link Command.HoldChanges} begins such a hold, and {@link Command.ReleaseChanges} ends it. */
    public boolean isPlannerHold() {
        return this == UNVERIFIED || this == DEFERRED;
    }
}
