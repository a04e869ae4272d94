package io.mergeq.core.model;

/** The state in which a change ends. A change enters exactly one, exactly once. */
public enum FinalState {
    LANDED,
    FAILED,
    CANCELLED
}
