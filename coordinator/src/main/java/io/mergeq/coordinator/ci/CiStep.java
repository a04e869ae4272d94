package io.mergeq.coordinator.ci;

/** A state machine of the driver. It has no thread, clock or randomness of its own, and one thread at a time runs it. */
interface CiStep {
    /** The delay of a state machine that waits for an event. */
    long IDLE = Long.MAX_VALUE;

    /** Does what is due, and returns the delay in milliseconds until more is. It may be called earlier. */
    long runStep();
}
