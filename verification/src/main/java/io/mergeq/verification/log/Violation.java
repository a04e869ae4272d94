package io.mergeq.verification.log;

/**
 * The first point at which a log breaks a promise.
 *
 * @param location the number and time of the event, counted from 1, or the end of the log
 */
public record Violation(Promise promise, String location, String message) {
    @Override
    public String toString() {
        return promise.id() + " is violated at " + location + ": " + message;
    }
}
