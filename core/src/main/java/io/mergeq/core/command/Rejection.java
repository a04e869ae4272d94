package io.mergeq.core.command;

/** Why a command had no effect. */
public record Rejection(Reason reason, String message) {
    /** The rule that the command broke. */
    public enum Reason {
        INVALID_ARGUMENT,
        CONFLICTING_CONTENT,
        UNKNOWN_CHANGE,
        UNKNOWN_PARENT,
        UNKNOWN_BUILD,
        UNKNOWN_SESSION,
        UNKNOWN_WORKER,
        UNKNOWN_QUEUE,
        CHANGE_FINAL,
        PERMISSION_DENIED,
        STALE_CONTROL,
        NO_FREE_SLOT,
        INVALID_PATH,
        DUPLICATE_BUILD,
        INSUFFICIENT_EVIDENCE,
        STALE_ANALYSIS,
        CHANGE_LANDING,
        STALE_MAINLINE,
        /** Only the leader gives this reason, before the command is in the log, and from rules version 4 on. */
        QUEUE_FULL
    }
}
