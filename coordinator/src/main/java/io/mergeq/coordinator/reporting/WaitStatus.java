package io.mergeq.coordinator.reporting;

import io.mergeq.api.ChangeExplanation.WaitReason;

/**
 * What a pending or held change waits for.
 *
 * @param isPredictable whether the wait ends without the action of a person
 */
record WaitStatus(WaitReason reason, String summary, boolean isPredictable) {
    WaitStatus(WaitReason reason, String summary) {
        this(
                reason,
                summary,
                switch (reason) {
                    case HELD, PAUSED, REMOTE_ERROR, OUTAGE, NO_CAPACITY -> false;
                    case LANDING, DEPENDENCIES, BUILDING, BUDGET, PLANNING -> true;
                });
    }
}
