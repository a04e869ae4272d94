package io.mergeq.core.model;

/** Why a change is not at the index to which it will return: see {@link QueueOrder}. */
public enum Displacement {
    /** The change is at its index, or it is held and will be released at the end of the queue. */
    NONE,
    /** It returns as soon as it is released. Until then, later changes may land. */
    HOLD,
    /** It returns once the mainline has no fault on its targets. A later conflicting change lands only if the leader allows it. */
    MAINLINE,
    /** The remote has refused it. It keeps its pass, and returns with the next landing, which may be its own. */
    REMOTE
}
