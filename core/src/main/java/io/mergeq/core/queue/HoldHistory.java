package io.mergeq.core.queue;

import io.mergeq.core.mainline.HoldReason;
import java.util.List;

/**
 * What a change keeps from its holds, from rules version 4 on.
 *
 * @param firstSequence the sequence before the first release, which orders the changes that were accepted in one millisecond
 * @param heldAtMs when the latest hold began
 * @param retryCount the number of holds that ended with {@link AttributionCommand.RetryHeldChange}
 * @param suspectCount the number of holds with {@link HoldReason#SUSPECTED}
 * @param awaitedChanges the possible prerequisites for which the latest failure did not count. It is empty if there was no such
 *     failure, or more than {@link #MAX_AWAITED_CHANGES} of them
 */
public record HoldHistory(
        long firstSequence, long heldAtMs, int retryCount, int suspectCount, List<ChangeId> awaitedChanges) {
    static final int MAX_AWAITED_CHANGES = 32;

    public HoldHistory {
        awaitedChanges = awaitedChanges.size() > MAX_AWAITED_CHANGES ? List.of() : List.copyOf(awaitedChanges);
    }

    HoldHistory withHold(long timeMs, HoldReason reason) {
        return new HoldHistory(
                firstSequence,
                timeMs,
                retryCount,
                suspectCount + (reason == HoldReason.SUSPECTED ? 1 : 0),
                awaitedChanges);
    }

    HoldHistory withRetry() {
        return new HoldHistory(firstSequence, heldAtMs, retryCount + 1, suspectCount, awaitedChanges);
    }

    HoldHistory withAwaitedChanges(List<ChangeId> changes) {
        return new HoldHistory(firstSequence, heldAtMs, retryCount, suspectCount, changes);
    }
}
