package io.mergeq.core.model;

/** Why a change failed. */
public enum FailureReason {
    /** A build failed, its assumptions held, and another failure confirmed it. */
    BUILD_FAILED,
    /** The stack parent failed or was cancelled. */
    PARENT_NOT_LANDED,
    /** Its builds were lost repeatedly, on enough workers, although a check of the mainline passed. */
    BUILDS_LOST,
    /** It has a textual conflict with the mainline. */
    MERGE_CONFLICT,
    /** Applying it to the mainline modifies no file. */
    EMPTY_DIFF,
    /** The remote rejected its commit. */
    PUSH_REJECTED,
    /** It makes the target graph invalid. Only rules version 3 and later have this reason. */
    INVALID_TARGET_GRAPH,
    /** The change makes the file of required jobs invalid. */
    INVALID_JOB_FILE
}
