package io.mergeq.core.state;

import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.Displacement;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.QueueMode;
import java.util.Set;

/** Pure functions that decide which changes can land as a group. */
public final class GroupRules {
    private GroupRules() {}

    /** Returns the most members that a group of {@code queue} may have now. A worker of an earlier release cannot build one. */
    public static int getMaxGroupSize(QueueView queue) {
        return queue.getLedger().hasLegacyWorker() ? 1 : queue.getSettings().maxGroupSize();
    }

    /** Returns whether a change of {@code queue} may join a group or awaits a probe. None does in shadow mode, which separates every change. */
    public static boolean hasUseForGroups(QueueView queue) {
        return queue.getPendingChanges().stream().anyMatch(change -> change.findSeparationReason() == null)
                || queue.getMainline()
                        .streamHeldChanges(HoldReason.UNVERIFIED)
                        .findAny()
                        .isPresent();
    }

    /**
     * Returns whether a group could land {@code change} as early as a build of its own. Otherwise it needs such a build: a pause may
     * admit only urgent changes, and the rules for suspect and displaced changes count only their own passes.
     */
    public static boolean isGroupable(PendingChange change) {
        return !needsOwnPass(change)
                && !change.isUrgent()
                && !change.isPrioritized()
                && !change.isFailureDeferred()
                && !change.isAwaitingCheck();
    }

    /**
     * Returns whether one push can land {@code change} with {@code members}, which may have it. A code host reviews a stacked pull request
     * against the mainline only once its parent has landed, and the diff of a container changes when its contained change lands.
     */
    public static boolean canLandTogether(QueueView queue, PendingChange change, Set<PendingChange> members) {
        PendingChange parent = change.getPendingParent();
        return !needsOwnPass(change)
                && (queue.getMainline().getMode() == QueueMode.SIMULATED || parent == null || !members.contains(parent))
                && !Containers.isNestedWithAny(change, members);
    }

    /** Returns whether {@code group} is running or has passed, and its pending members need no other build if its assumptions hold. */
    public static boolean coversMembers(Build group) {
        return group.isEligibleForLanding()
                && (group.getRecord().state() == BuildState.RUNNING
                        || group.getRecord().result() == BuildResult.PASSED)
                && group.getMembers().stream().allMatch(member -> member.resolved || isGroupable(member));
    }

    /** A requeued change is retried alone: see {@link RequeuedChanges}. */
    private static boolean needsOwnPass(PendingChange change) {
        return change.findSeparationReason() != null || change.getPosition().displacement() == Displacement.REMOTE;
    }
}
