package io.mergeq.core.verdicts;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldHistory;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Containers;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Holds a change whose commits are all in other changes, its <i>containers</i>, so that no build applies those commits twice. It
 * fails as empty if one of them lands, and enters the queue if none does. The containers may be held until it has landed, so it can
 * be retried while all of them are held, or if it is urgent. From rules version 5 on, it does not wait for a container that was
 * accepted after it.
 */
public final class ContainedChanges {
    private final QueueState state;
    private final VerdictManager verdicts;

    ContainedChanges(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.verdicts = verdicts;
    }

    /** Holds each released change again that an earlier container now precedes. Returns whether there was one. */
    boolean holdPassedChanges() {
        if (!canRebase() || state.mainline.intent != null) {
            return false;
        }
        boolean hasHeld = false;
        for (PendingChange change : state.graph.displacements.listContainedChangesInGraph()) {
            if (change.holdReason == null
                    && Containers.streamSeparableContainers(state, change)
                            .anyMatch(container -> container.holdReason == null
                                    && container.getRank() < change.getRank()
                                    && container.getPosition().precedes(change.getPosition()))) {
                verdicts.getHolds().holdChange(change, HoldReason.CONTAINED);
                hasHeld = true;
            }
        }
        return hasHeld;
    }

    /**
     * Releases the changes that are urgent, or have an urgent stack descendant, if moves are due. A container with a pass could
     * otherwise land before the leader's retry. {@link #holdPassedChanges} holds those again that may not move.
     */
    void releaseUrgentChanges() {
        if (!state.graph.orderStale
                || state.mainline.intent != null
                || !state.getRules().orderRules().releasesUrgentContainedChanges()) {
            return;
        }
        HoldManager holds = verdicts.getHolds();
        List<PendingChange> urgentChanges = state.mainline
                .heldChanges
                .streamChanges(HoldReason.CONTAINED)
                .filter(change -> !change.isUnconfirmed() && holds.hasUrgentMember(change))
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .toList();
        for (PendingChange change : urgentChanges) {
            if (change.holdReason == HoldReason.CONTAINED && !holds.hasHeldParent(change)) {
                holds.releaseForRetry(change);
            }
        }
    }

    /** Releases {@code change}. Under rules version 4 it fails instead, with the remedy, if it cannot land apart from its containers. */
    public void retryChange(PendingChange change) throws CommandRejectedException {
        boolean canMoveAhead = canRebase()
                && state.mainline.intent == null
                && verdicts.getHolds().hasUrgentMember(change);
        if (!(canMoveAhead || Containers.areContainersHeld(state, change))
                || verdicts.getHolds().hasHeldParent(change)) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT,
                    "a container of change " + change + " is not held, or its stack parent is");
        }
        Optional<ChangeId> inseparable = Containers.streamContainers(state, change)
                .map(PendingChange::getId)
                .filter(id -> !change.getHoldHistory().separableContainers().contains(id))
                .findFirst();
        if (inseparable.isEmpty()) {
            verdicts.getHolds().retryChange(change);
            return;
        }
        String message = "empty diff: the branch is part of held change " + inseparable.get()
                + ", which edits the same files again, and lands if that change lands; to land it separately, cancel "
                + inseparable.get() + ", then submit this branch before that one, both with new ids";
        verdicts.resolveChange(change, new Verdict.Failed(FailureReason.EMPTY_DIFF, message, null, null, null));
    }

    @Internal
    public void holdChange(PendingChange change, List<ChangeId> containers, List<ChangeId> separableChanges) {
        verdicts.getHolds().holdChange(change, HoldReason.CONTAINED);
        change.holdHistory = change.getHoldHistory()
                .withAwaitedChanges(containers)
                .withSeparableContainers(containers.stream()
                        .filter(id -> canRebase() || separableChanges.contains(id))
                        .toList());
    }

    @Internal
    public void replaceContainer(ChangeId id, ChangeId oldContainer, ChangeId newContainer, boolean isSeparable) {
        PendingChange change = state.findUndecidedChange(id);
        if (change == null) {
            return;
        }
        boolean wasSeparable = change.getHoldHistory().separableContainers().contains(oldContainer);
        if (!canRebase() && wasSeparable && change.holdReason == null) {
            verdicts.getHolds().holdChange(change, HoldReason.CONTAINED);
        }
        if (change.holdReason == HoldReason.CONTAINED || (canRebase() && wasSeparable)) {
            HoldHistory history = change.getHoldHistory();
            UnaryOperator<ChangeId> replacement =
                    container -> container.equals(oldContainer) ? newContainer : container;
            change.holdHistory = history.withAwaitedChanges(
                            history.awaitedChanges().stream().map(replacement).toList())
                    .withSeparableContainers(Stream.concat(
                                    history.separableContainers().stream()
                                            .filter(container -> !container.equals(oldContainer)),
                                    isSeparable || canRebase() ? Stream.of(newContainer) : Stream.empty())
                            .toList());
        }
        if (canRebase() && change.holdReason == HoldReason.CONTAINED && precedesContainers(change)) {
            releaseChanges(List.of(change));
        }
    }

    private boolean precedesContainers(PendingChange change) {
        return canRebase()
                ? !Containers.hasEarlierContainer(state, change)
                : Containers.streamContainers(state, change).findAny().isEmpty();
    }

    /** Returns whether the leader rebases a container once a part of it has landed, which makes every container separable. */
    private boolean canRebase() {
        return state.getRules().orderRules().returnsDisplacedChanges();
    }

    /** Applies the rules of version 5 to the changes that were held for their containers before it. */
    public void upgradeContainers() {
        List<PendingChange> changes = state.mainline.getHeldChanges().stream()
                .filter(change -> change.holdReason == HoldReason.CONTAINED)
                .toList();
        for (PendingChange change : changes) {
            HoldHistory history = change.getHoldHistory();
            change.holdHistory = history.withSeparableContainers(history.awaitedChanges());
        }
        releaseChanges(changes.stream().filter(this::precedesContainers).toList());
    }

    /** Fails or releases the changes of which the change of {@code outcome} is a container. */
    void applyOutcome(ChangeOutcome outcome) {
        ChangeId container = outcome.spec().id();
        boolean includesReleased = outcome.isLanded() && canRebase();
        List<PendingChange> changes = Stream.concat(
                        state.mainline.heldChanges.streamContainedChanges(),
                        state.graph.displacements.listContainedChangesInGraph().stream())
                .filter(change -> Containers.isHeldFor(change, container)
                        || (includesReleased
                                && change.getHoldHistory().separableContainers().contains(container)))
                // The failure of an earlier change would release a later one that it contains, or fail its stack child.
                .sorted(outcome.isLanded() ? PendingChange.ACCEPTANCE_ORDER.reversed() : PendingChange.ACCEPTANCE_ORDER)
                .toList();
        if (outcome.isLanded()) {
            String message = "empty diff: the branch has landed as part of change " + container;
            for (PendingChange change : changes) {
                verdicts.resolveChange(change, new Verdict.Failed(FailureReason.EMPTY_DIFF, message, null, null, null));
            }
        } else {
            releaseChanges(changes.stream().filter(this::precedesContainers).toList());
        }
    }

    /** Releases all at once, so that a later stack child of one does not overtake another. */
    private void releaseChanges(List<PendingChange> changes) {
        if (changes.isEmpty()) {
            return;
        }
        HoldManager holds = verdicts.getHolds();
        changes.forEach(change -> change.holdHistory = change.getHoldHistory().withAwaitedChanges(List.of()));
        holds.releaseChanges(changes);
        changes.stream()
                .filter(change -> change.holdReason != null && change.holdReason != HoldReason.UNCONFIRMED)
                .forEachOrdered(change -> holds.holdChange(change, HoldReason.PARENT_HELD));
    }
}
