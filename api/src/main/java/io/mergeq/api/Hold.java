package io.mergeq.api;

/** Why a change is outside the queue order although it is not final. */
public enum Hold {
    MAINLINE_BROKEN("the mainline is broken"),
    MAINLINE_UNVERIFIED("a direct push may have broken the mainline"),
    MAINLINE_REWRITTEN("the mainline was rewritten"),
    REWRITE_CONFLICT("it conflicts with the rewritten mainline"),
    PARENT_HELD("its parent is held"),
    GRAPH_EXTENDED("the target graph gained a dependency after its submission"),
    SUSPECTED("it probably causes failed builds, and must not delay other changes until that is proven"),
    PREREQUISITE_HELD("its builds fail, and it may need an earlier change that is held"),
    UNCONFIRMED("a restore or a recovery may have lost its cancellation"),
    COMMIT_MISSING("the git remote has lost its commit, so its branch must be pushed again"),
    UNVERIFIED("the queue is overloaded, and tests each change outside the queue before it lands in a group"),
    DEFERRED("it has a low priority, and other changes need the slots");

    private final String description;

    Hold(String description) {
        this.description = description;
    }

    /** Returns a clause that can follow "held because". */
    public String getDescription() {
        return description;
    }
}
