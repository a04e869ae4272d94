package io.mergeq.core.state;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.MoveLimit;
import java.util.Comparator;

/** The current {@link Rules} about submissions, holds, moves and controls. */
public class OrderRules {
    /** Returns whether urgent changes move ahead. */
    public boolean movesUrgentChanges() {
        return true;
    }

    /** Returns whether a move refutes the builds that have two changes in their former order. */
    public boolean refutesReorderedBuilds() {
        return true;
    }

    /** Returns the limit after a move that passed a conflicting change. */
    public MoveLimit recordMove(MoveLimit limit, long timeMs, long nextSequence) {
        return limit.withMove(timeMs, nextSequence);
    }

    /** Returns the limit after the verdict of a change that had moved ahead. The stall of a later move overlaps no earlier one. */
    public MoveLimit recordVerdictAfterMove(MoveLimit limit, long timeMs) {
        return limit.withoutOpenRound(timeMs);
    }

    /** Returns whether a change has a {@link HoldHistory}, with the prerequisites that it awaits. */
    public boolean recordsHoldHistory() {
        return true;
    }

    /** Returns whether {@code other}, which conflicts with the held {@code suspect} and is ahead of it, prolongs that hold. */
    public boolean isFormerDependency(PendingChange other, PendingChange suspect) {
        return other.getSequence() < suspect.getSequence();
    }

    /** Returns the order in which held changes are released. */
    public Comparator<PendingChange> getReleaseOrder() {
        return PendingChange.ACCEPTANCE_ORDER;
    }

    /** Returns whether a change that a hold, a requeue or its container has displaced returns to its index. */
    public boolean returnsDisplacedChanges() {
        return true;
    }

    /** Returns whether an urgent change leaves the hold for its containers without a command of the leader. */
    public boolean releasesUrgentContainedChanges() {
        return true;
    }

    /** Returns whether a change that is found on the mainline lands although its stack parent has not. */
    public boolean landsChildWithoutParent() {
        return true;
    }

    /** Returns whether each move of the mainline by others advances the fence's position. */
    public boolean countsDirectPushes() {
        return true;
    }

    /** Returns whether only a conflicting edit of the queue makes the analysis of a branch stale. */
    public boolean tracksAnalysisConflicts() {
        return true;
    }

    /** Returns whether an id with which an earlier submission was answered cannot be used again. */
    public boolean reservesAliases() {
        return true;
    }

    /** Returns whether the targets that pending changes inherit from their stack parents are limited. */
    public boolean limitsInheritedTargets() {
        return true;
    }

    /** Returns whether no change may have {@code id}. */
    public boolean isReservedId(ChangeId id) {
        return false;
    }

    /** Returns whether the event of an accepted change names its submitter. */
    public boolean logsSubmitter() {
        return true;
    }

    /** Returns whether a repeated control request is rejected if another request has changed its setting since. */
    public boolean rejectsUndoneRequests() {
        return true;
    }

    /** Returns whether a control request is stale after one of a wider or narrower scope, a related setting, or the removal of its queue. */
    public boolean comparesControlScopes() {
        return true;
    }

    /** Returns whether a new queue without a pattern starts with the pause of all queues, or with that of a restore or recovery. */
    public boolean pausesNewQueues() {
        return true;
    }

    /** Returns whether a pattern's freeze window also covers a queue that has its own window of that name. */
    public boolean separatesWindowNames() {
        return true;
    }

    /** Returns whether the leader's update of a window's time zone data leaves the lifts of that window in effect. */
    public boolean keepsLiftsAtZoneUpdate() {
        return true;
    }

    /** Returns whether an alias is a used id in every queue, and no used id can become an alias. */
    public boolean sharesAliasesAcrossQueues() {
        return true;
    }
}
