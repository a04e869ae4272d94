package io.mergeq.api;

import io.mergeq.core.queue.FinalState;

/** The state of an accepted change. */
public enum ChangeState {
    PENDING,
    LANDED,
    FAILED,
    CANCELLED;

    

    public boolean isFinal() {
        return this != PENDING;
    }
}
