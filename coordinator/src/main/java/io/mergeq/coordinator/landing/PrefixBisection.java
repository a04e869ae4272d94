package io.mergeq.coordinator.landing;

import io.mergeq.core.queue.ChangeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the change that makes a push fail, by pushing ever shorter prefixes. A new leader starts it again. */
final class PrefixBisection {
    /** One refusal may be a transient fault of the hook. */
    private static final int REQUIRED_DECLINE_COUNT = 3;

    /** The length of the prefix of the landable changes that is known to fail, or 0. */
    private int failingLength;

    private @Nullable ChangeId declinedChange;
    private int declineCount;

    <T> List<T> selectPrefix(List<T> landableChanges) {
        return failingLength == 0
                ? landableChanges
                : landableChanges.subList(0, Math.min(landableChanges.size(), (failingLength + 1) / 2));
    }

    /** Records that the first {@code changeCount} changes landed or failed. */
    void recordResolution(int changeCount) {
        failingLength = Math.max(0, failingLength - changeCount);
    }

    void recordFailedPush(int changeCount) {
        failingLength = changeCount;
    }

    /** Records that a hook declined {@code change} alone, and returns whether that is confirmed. */
    boolean recordDecline(ChangeId change) {
        declineCount = change.equals(declinedChange) ? declineCount + 1 : 1;
        declinedChange = change;
        return declineCount >= REQUIRED_DECLINE_COUNT;
    }
}
