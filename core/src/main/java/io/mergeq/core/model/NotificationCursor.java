package io.mergeq.core.model;

/**
 * How far the notifications of one receiver have been delivered.
 *
 * @param receiver the receiver's name. Its URL and its secret never enter the log
 * @param eventSequence the last event that was delivered or filtered out
 * @param problemNumber likewise, the last {@link RecordedProblem}
 */
public record NotificationCursor(String receiver, long eventSequence, long problemNumber) {
    /** Returns the later position of both cursors, for events and for problems. */
    public NotificationCursor advanceTo(NotificationCursor other) {
        return new NotificationCursor(
                receiver, Math.max(eventSequence, other.eventSequence), Math.max(problemNumber, other.problemNumber));
    }
}
