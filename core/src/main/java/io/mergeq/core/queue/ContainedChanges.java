package io.mergeq.core.queue;

import io.mergeq.core.QueueState;
import io.mergeq.core.QueueView;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.mainline.HoldReason;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Holds a change whose commits are all in other changes, its <i>containers</i>, so that no build applies those commits twice. It
 * fails as empty if one of them lands, and enters the queue if none does. The containers may be held until it has landed, so it can
 * be retried while all of them are held.
 */
public final class ContainedChanges {
    private final QueueState state;
    private final VerdictManager verdicts;

    ContainedChanges(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.verdicts = verdicts;
    }

    /** The hold of a suspect ends by itself. After a rewrite conflict, {@code change} may have removed commits too. */
    public static boolean areContainersHeld(QueueView queue, PendingChange change) {
        return streamContainers(queue, change)
                .map(PendingChange::getHoldReason)
                .allMatch(reason ->
                        reason != null && reason != HoldReason.SUSPECTED && reason != HoldReason.REWRITE_CONFLICT);
    }

    /** Returns the undecided containers of {@code change}, which is held for them. */
    static Stream<PendingChange> streamContainers(QueueView queue, PendingChange change) {
        return change.getHoldHistory().awaitedChanges().stream()
                .flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)));
    }

    /** Releases {@code change} if it can land apart from its containers. Otherwise it fails, with the remedy. */
    public void retryChange(PendingChange change) throws CommandRejectedException {
        if (!areContainersHeld(state, change) || verdicts.getHolds().hasHeldParent(change)) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT,
                    "a container of change " + change + " is not held, or its stack parent is");
        }
        Optional<ChangeId> inseparable = streamContainers(state, change)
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

    void holdChange(PendingChange change, List<ChangeId> containers, List<ChangeId> separableChanges) {
        verdicts.getHolds().holdChange(change, HoldReason.CONTAINED);
        change.holdHistory = change.getHoldHistory()
                .withAwaitedChanges(containers)
                .withSeparableContainers(
                        containers.stream().filter(separableChanges::contains).toList());
    }

    void replaceContainer(ChangeId id, ChangeId oldContainer, ChangeId newContainer, boolean isSeparable) {
        PendingChange change = state.findUndecidedChange(id);
        if (change == null) {
            return;
        }
        if (change.holdReason == null
                && change.getHoldHistory().separableContainers().contains(oldContainer)) {
            verdicts.getHolds().holdChange(change, HoldReason.CONTAINED);
        }
        if (change.holdReason == HoldReason.CONTAINED) {
            HoldHistory history = change.getHoldHistory();
            UnaryOperator<ChangeId> replacement =
                    container -> container.equals(oldContainer) ? newContainer : container;
            change.holdHistory = history.withAwaitedChanges(
                            history.awaitedChanges().stream().map(replacement).toList())
                    .withSeparableContainers(Stream.concat(
                                    history.separableContainers().stream()
                                            .filter(container -> !container.equals(oldContainer)),
                                    isSeparable ? Stream.of(newContainer) : Stream.empty())
                            .toList());
        }
    }

    /** Fails or releases the changes of which the change of {@code outcome} is a container. */
    void applyOutcome(ChangeOutcome outcome) {
        ChangeId container = outcome.spec().id();
        List<PendingChange> changes = state.mainline.heldChanges.values().stream()
                .filter(change -> change.holdReason == HoldReason.CONTAINED
                        && change.getHoldHistory().awaitedChanges().contains(container))
                // The failure of an earlier change would release a later one that it contains, or fail its stack child.
                .sorted(outcome.isLanded() ? PendingChange.ACCEPTANCE_ORDER.reversed() : PendingChange.ACCEPTANCE_ORDER)
                .toList();
        if (outcome.isLanded()) {
            String message = "empty diff: the branch has landed as part of change " + container;
            for (PendingChange change : changes) {
                verdicts.resolveChange(change, new Verdict.Failed(FailureReason.EMPTY_DIFF, message, null, null, null));
            }
        } else {
            releaseChanges(changes.stream()
                    .filter(change -> streamContainers(state, change).findAny().isEmpty())
                    .toList());
        }
    }

    /** Releases all at once, so that a later stack child of one does not overtake another. */
    private void releaseChanges(List<PendingChange> changes) {
        if (changes.isEmpty()) {
            return;
        }
        HoldManager holds = verdicts.getHolds();
        changes.forEach(change -> change.holdHistory = change.getHoldHistory().withAwaitedChanges(List.of()));
        holds.releaseChanges(changes::contains);
        changes.stream()
                .filter(change -> change.holdReason != null)
                .forEachOrdered(change -> holds.holdChange(change, HoldReason.PARENT_HELD));
    }
}
