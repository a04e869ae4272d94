package io.mergeq.core.model;

import org.jspecify.annotations.Nullable;

/**
 * The lifecycle of a build or a run. The legal transitions are RUNNING to CANCELLING, and either of those to FINISHED. A run
 * holds a slot until it is FINISHED.
 */
public enum BuildState {
    RUNNING,
    CANCELLING,
    FINISHED;

    static BuildState of(@Nullable CancelReason cancelReason, @Nullable BuildCompletion completion) {
        if (completion != null) {
            return FINISHED;
        }
        return cancelReason == null ? RUNNING : CANCELLING;
    }
}
