package io.mergeq.core.model;

import io.mergeq.core.command.AttributionCommand;
import java.util.List;

/**
 * What a change keeps from its holds, from rules version 4 on.
 *
 * @param firstSequence the sequence before the first release, which orders the changes that were accepted in one millisecond
 * @param heldAtMs when the latest hold began
 * @param retryCount the number of holds that ended with {@link AttributionCommand.RetryHeldChange}
 * @param suspectCount the number of holds with {@link HoldReason#SUSPECTED}
 * @param awaitedChanges the possible prerequisites for which the latest failure did not count. It is empty if there was no such
 *     failure. A list of more than {@link #MAX_AWAITED_CHANGES} is truncated to one more than that
 * @param awaitsCheck under rules version 4, whether the change may not land until a check of the mainline has ended
 * @param slowdownStartMs when the change was first held because its targets time out on the mainline alone, or 0
 * @param isSlowdown whether that is the reason of the latest hold, which only a retry ends
 * @param separableContainers the changes that have its commits, and that merge to the same tree if it lands first. From rules
 *     version 5 on, the leader rebases any other container, so all are listed
 */
public record HoldHistory(
        long firstSequence,
        long heldAtMs,
        int retryCount,
        int suspectCount,
        List<ChangeId> awaitedChanges,
        boolean awaitsCheck,
        long slowdownStartMs,
        boolean isSlowdown,
        List<ChangeId> separableContainers) {
    public static final int MAX_AWAITED_CHANGES = 32;

    public HoldHistory {
        awaitedChanges =
                List.copyOf(awaitedChanges.subList(0, Math.min(awaitedChanges.size(), MAX_AWAITED_CHANGES + 1)));
        separableContainers = List.copyOf(separableContainers);
    }

    /** Returns {@code awaitedChanges}, or an empty list if it is truncated. */
    public List<ChangeId> listAllAwaitedChanges() {
        return isTruncated() ? List.of() : awaitedChanges;
    }

    public boolean mayAwaitChange(ChangeId id) {
        return isTruncated() || awaitedChanges.contains(id);
    }

    private boolean isTruncated() {
        return awaitedChanges.size() > MAX_AWAITED_CHANGES;
    }

    public static HoldHistory createInitial(long sequence, long timeMs) {
        return new HoldHistory(sequence, timeMs, 0, 0, List.of(), false, 0, false, List.of());
    }

    public HoldHistory withHold(long timeMs, HoldReason reason) {
        int newSuspectCount = suspectCount + (reason == HoldReason.SUSPECTED ? 1 : 0);
        return new HoldHistory(
                firstSequence,
                timeMs,
                retryCount,
                newSuspectCount,
                awaitedChanges,
                false,
                slowdownStartMs,
                false,
                separableContainers);
    }

    public HoldHistory withRetry() {
        return new HoldHistory(
                firstSequence,
                heldAtMs,
                retryCount + 1,
                suspectCount,
                awaitedChanges,
                awaitsCheck,
                slowdownStartMs,
                isSlowdown,
                separableContainers);
    }

    public HoldHistory withAwaitedChanges(List<ChangeId> changes) {
        return new HoldHistory(
                firstSequence,
                heldAtMs,
                retryCount,
                suspectCount,
                changes,
                awaitsCheck,
                slowdownStartMs,
                isSlowdown,
                separableContainers);
    }

    public HoldHistory withSeparableContainers(List<ChangeId> changes) {
        return new HoldHistory(
                firstSequence,
                heldAtMs,
                retryCount,
                suspectCount,
                awaitedChanges,
                awaitsCheck,
                slowdownStartMs,
                isSlowdown,
                changes);
    }

    @Internal
    public HoldHistory withAwaitsCheck(boolean newAwaitsCheck) {
        return new HoldHistory(
                firstSequence,
                heldAtMs,
                retryCount,
                suspectCount,
                awaitedChanges,
                newAwaitsCheck,
                slowdownStartMs,
                isSlowdown,
                separableContainers);
    }

    public HoldHistory withSlowdown() {
        long startMs = slowdownStartMs == 0 ? heldAtMs : slowdownStartMs;
        return new HoldHistory(
                firstSequence,
                heldAtMs,
                retryCount,
                suspectCount,
                awaitedChanges,
                awaitsCheck,
                startMs,
                true,
                separableContainers);
    }
}
