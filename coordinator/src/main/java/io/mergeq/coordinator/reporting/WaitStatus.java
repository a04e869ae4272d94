package io.mergeq.coordinator.reporting;

import io.mergeq.api.ChangeExplanation.WaitReason;

/** What a pending or held change waits for. */
record WaitStatus(WaitReason reason, String summary) {
    /** Returns whether the wait ends without the action of a person. */
    boolean isPredictable() {
        return switch (reason) {
            case HELD, PAUSED, REMOTE_ERROR, NO_CAPACITY -> false;
            case LANDING, DEPENDENCIES, BUILDING, BUDGET, PLANNING -> true;
        };
    }
}
