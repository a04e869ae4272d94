package io.mergeq.api;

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
