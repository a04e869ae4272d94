package io.mergeq.planner;

import io.mergeq.core.state.PendingChange;
import java.util.List;

/** Bounds the holds and releases of one round, because no other queue is funded until its commands are applied. */
public final class RoundLimits {
    private static final int MAX_CHANGE_COUNT = 2_000;
    private static final int MAX_TARGET_COUNT = 200_000;

    private RoundLimits() {}

    /** Returns the first of {@code changes}, and as many more as one round may hold or release. */
    public static List<PendingChange> selectFirstChanges(List<PendingChange> changes) {
        int count = 0;
        long targetCount = 0;
        while (count < Math.min(changes.size(), MAX_CHANGE_COUNT) && targetCount < MAX_TARGET_COUNT) {
            targetCount += changes.get(count++).getSpec().targets().size();
        }
        return changes.subList(0, count);
    }
}
