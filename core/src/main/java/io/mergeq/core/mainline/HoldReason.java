package io.mergeq.core.mainline;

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
    /** A direct push extended the build graph. The change is released at once, and then affects every target. */
    GRAPH_EXTENDED,
    /** The planner considers it unsound. It is released once the conflicting changes that preceded it have left the queue. */
    SUSPECTED,
    /** Its builds fail without an earlier change that was held. It is released behind that change. */
    PREREQUISITE_HELD,
    /** Its commits are part of an earlier undecided change. It fails if that change lands, and is released otherwise. */
    CONTAINED;

    /** Returns whether the held change is a suspect, or waits for one. */
    public boolean isCausedBySuspect() {
        return this == SUSPECTED || this == PREREQUISITE_HELD;
    }
}
