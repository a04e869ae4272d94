package io.mergeq.core.verdicts;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Displacement;
import io.mergeq.core.model.HoldHistory;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueuePosition;
import io.mergeq.core.state.DisplacementIndex;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.RequeuedChanges;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Returns a displaced change to its original index, from rules version 5 on. A hold or a requeue records a {@link Displacement}. A
 * release appends the change to the queue, and a move returns it once the cause has ended, usually in the same transition.
 *
 * <p>A change never returns ahead of its stack parent or of a prerequisite that it awaits. If one of those has lost its index, so
 * does the change.
 */
@Internal
public final class QueueOrder {
    private final QueueState state;
    private final DisplacementIndex displacements;
    private final BuildManager builds;
    private final MoveManager moves;
    private final Consumer<PendingChange> evaluationScheduler;

    /** Whether the current transition has made a return possible since {@link #pollDueReturn}. */
    private boolean mayHaveDueReturn;

    QueueOrder(QueueState state, BuildManager builds, MoveManager moves, Consumer<PendingChange> evaluationScheduler) {
        this.state = state;
        this.displacements = state.graph.displacements;
        this.builds = builds;
        this.moves = moves;
        this.evaluationScheduler = evaluationScheduler;
    }

    /** Gives a displacement to the changes that were held or retried under rules version 4. */
    public void initializePositions() {
        for (PendingChange change : state.getPendingAndHeldChanges()) {
            HoldHistory history = change.getHoldHistory();
            if (change.holdReason != null || history.awaitsCheck()) {
                Displacement displacement =
                        change.holdReason == null ? Displacement.MAINLINE : change.holdReason.getDisplacement();
                long originalIndex = history.suspectCount() == 0 ? history.firstSequence() : change.getSequence();
                change.holdHistory = history.withAwaitsCheck(false);
                setPosition(change, new QueuePosition(change.getSequence(), originalIndex, displacement, false));
            }
        }
    }

    /** Applies the leader's decision on a pass with which {@code change} would land ahead of a displaced change. */
    public void decideOvertaking(PendingChange change, boolean isAllowed) throws CommandRejectedException {
        if (!change.isAwaitingCheck() || state.mainline.isLanding(change.getId())) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT, "change " + change + " waits for no displaced change");
        }
        if (isAllowed) {
            setPosition(change, change.getPosition().withMayOvertake(true));
            evaluationScheduler.accept(change);
        } else {
            state.events.add(new MainlineEvent.BuildsInvalidated(change.getId()));
            builds.invalidateBuilds(change);
        }
    }

    /** Raises the original index of each change that the mainline has displaced to an unused one, but past no other affected change. */
    public void shortenReturns() {
        Set<Long> usedIndexes = new HashSet<>();
        NavigableMap<Long, PendingChange> affectedChanges = new TreeMap<>();
        for (PendingChange change : state.getPendingAndHeldChanges()) {
            QueuePosition position = change.getPosition();
            usedIndexes.addAll(List.of(position.index(), position.originalIndex()));
            if (position.isDisplaced() || hasFault(change)) {
                affectedChanges.put(position.originalIndex(), change);
            }
        }
        // Those that no affected change follows take new indexes at the end of the queue.
        long limit = state.allocateSequences(affectedChanges.size()) + affectedChanges.size();
        for (PendingChange change : affectedChanges.descendingMap().values()) {
            QueuePosition position = change.getPosition();
            long index = position.originalIndex();
            if (position.displacement() == Displacement.MAINLINE) {
                index = change.holdReason != null ? limit - 1 : Math.min(limit - 1, position.index());
                while (index > position.originalIndex() && usedIndexes.contains(index)) {
                    index--;
                }
                listUnblockedChanges(change).forEach(evaluationScheduler);
                replacePosition(change, position.withOriginalIndex(index));
            }
            limit = index;
        }
    }

    /**
     * Prepares the verdicts of {@code members}. A requeued change that is the only member returns now, and the others after those
     * verdicts: one that shares a push lands at its present index.
     */
    public void endRequeues(List<ChangeId> members) {
        for (PendingChange change : displacements.listDisplacedChangesInGraph()) {
            if (change.getPosition().displacement() != Displacement.REMOTE) {
                continue;
            }
            if (members.equals(List.of(change.getId()))) {
                MoveBatch batch = moves.beginMoves();
                batch.moveChange(change, createOriginalPosition(change));
                batch.completeMoves().forEach(evaluationScheduler);
            } else {
                setPosition(change, change.getPosition().withDisplacement(Displacement.HOLD));
            }
        }
    }

    /** Moves {@code root} and its stack descendants, which keep their builds, to the end of the queue. */
    void requeueChange(PendingChange root) {
        List<PendingChange> stack = new ArrayList<>(List.of(root));
        for (int index = 0; index < stack.size(); index++) {
            stack.addAll(stack.get(index).pendingChildren);
        }
        // In this order, no change passes a stack descendant.
        stack.sort(PendingChange.QUEUE_ORDER.reversed());
        long index = state.allocateSequences(stack.size()) + stack.size();
        MoveBatch batch = moves.beginMoves();
        for (PendingChange change : stack) {
            QueuePosition position = change.getPosition().withIndex(--index).withDisplacement(Displacement.REMOTE);
            batch.moveChange(change, position);
        }
        batch.completeMoves().forEach(evaluationScheduler);
    }

    /** Records that {@code change}, which has left the graph, is held. A stack child is displaced like its parent. */
    void recordHold(PendingChange change, HoldReason reason) {
        PendingChange parent =
                state.mainline.heldChanges.findChange(change.getSpec().parent());
        setHoldDisplacement(
                change,
                reason == HoldReason.PARENT_HELD && parent != null
                        ? parent.getPosition().displacement()
                        : reason.getDisplacement());
    }

    /** A change that waits for a suspect is released behind it, whatever the suspect's verdict. */
    void recordPrerequisites(PendingChange change, List<PendingChange> prerequisites) {
        if (!prerequisites.stream().allMatch(other -> other.getPosition().isDisplaced())) {
            setHoldDisplacement(change, Displacement.NONE);
        }
    }

    /** An earlier permission to overtake does not cover a dependency that is held after it. */
    void revokeOvertaking(PendingChange change) {
        if (change.getPosition().mayOvertake()) {
            setPosition(change, change.getPosition().withMayOvertake(false));
        }
    }

    /** Sets the position at which {@code change} enters the graph again. It is the end of the queue, so that no build is affected. */
    void recordRelease(PendingChange change) {
        QueuePosition position = change.getPosition();
        List<PendingChange> changes = state.graph.getChanges();
        if (!position.isDisplaced() || hasLostIndex(change)) {
            setPosition(change, QueuePosition.createAt(change.getSequence()));
        } else if (isReturnDue(change)
                && (changes.isEmpty()
                        || changes.get(changes.size() - 1).getRank()
                                < PendingChange.computeRank(position.originalIndex(), null))) {
            setPosition(change, createOriginalPosition(change));
        } else {
            position = position.withIndex(change.getSequence());
            setPosition(change, hasFault(change) ? position.withDisplacement(Displacement.MAINLINE) : position);
            mayHaveDueReturn = true;
        }
    }

    /** Records that {@code change} has left the graph for good. */
    void recordVerdict(PendingChange change) {
        setPosition(change, change.getPosition().withDisplacement(Displacement.NONE));
        mayHaveDueReturn = true;
    }

    boolean mayHaveDueReturn() {
        return mayHaveDueReturn;
    }

    /**
     * Returns whether {@link #endDueDisplacements} has any work, and clears {@link #mayHaveDueReturn()}. That work waits while a landing
     * intent is open, because its members must not gain a dependency.
     */
    boolean pollDueReturn() {
        mayHaveDueReturn = false;
        return state.mainline.intent == null
                && displacements.listDisplacedChangesInGraph().stream()
                        .anyMatch(change -> hasLostIndex(change) || isReturnDue(change));
    }

    /** Moves the changes whose displacement has ended, and returns the changes whose verdict may have become due. */
    Set<PendingChange> endDueDisplacements() {
        Set<PendingChange> affectedChanges = new LinkedHashSet<>();
        MoveBatch batch = moves.beginMoves();
        for (PendingChange change : displacements.listDisplacedChangesInGraph()) {
            if (hasLostIndex(change)) {
                affectedChanges.addAll(listUnblockedChanges(change));
                replacePosition(
                        change, QueuePosition.createAt(change.getPosition().index()));
            } else if (isReturnDue(change)) {
                batch.moveChange(change, createOriginalPosition(change));
            }
        }
        affectedChanges.addAll(batch.completeMoves());
        return affectedChanges;
    }

    private boolean isReturnDue(PendingChange change) {
        if (streamPredecessors(change)
                .anyMatch(
                        other -> other.holdReason != null || other.getPosition().isDisplaced())) {
            return false;
        }
        return change.getPosition().displacement() == Displacement.REMOTE
                ? !RequeuedChanges.hasIndependentPasses(change)
                : !hasFault(change);
    }

    /** At its original index, each retry would delay the fix of the mainline, and every change that does not need it. */
    private boolean hasFault(PendingChange change) {
        return state.attribution.getMainlineFault() != null
                && state.attribution.hasMainlineFaultOn(change.listInputTargets());
    }

    private boolean hasLostIndex(PendingChange change) {
        return streamPredecessors(change)
                .anyMatch(other -> change.getPosition().precedes(other.getPosition())
                        || (other.holdReason != null && !other.getPosition().isDisplaced()));
    }

    /** Returns the undecided changes that must precede {@code change}. */
    private Stream<PendingChange> streamPredecessors(PendingChange change) {
        return Stream.concat(
                        Stream.ofNullable(change.getSpec().parent()), change.getHoldHistory().awaitedChanges().stream())
                .map(state::findUndecidedChange)
                .filter(Objects::nonNull);
    }

    private static QueuePosition createOriginalPosition(PendingChange change) {
        QueuePosition position = change.getPosition();
        return position.withIndex(position.originalIndex()).withDisplacement(Displacement.NONE);
    }

    private void setHoldDisplacement(PendingChange change, Displacement displacement) {
        QueuePosition position = change.getPosition().withMayOvertake(false);
        setPosition(
                change,
                state.getRules().orderRules().returnsDisplacedChanges()
                        ? position.withDisplacement(displacement)
                        : position);
    }

    private void setPosition(PendingChange change, QueuePosition position) {
        if (position.displacement() != Displacement.MAINLINE) {
            listUnblockedChanges(change).forEach(evaluationScheduler);
        }
        replacePosition(change, position);
    }

    private void replacePosition(PendingChange change, QueuePosition position) {
        displacements.removeChange(change);
        change.setPosition(position);
        displacements.addChange(change);
    }

    /** Returns at least the changes that can land once {@code change} no longer blocks them. */
    private List<PendingChange> listUnblockedChanges(PendingChange change) {
        ChangeSpec spec = change.getSpec();
        if (change.getPosition().displacement() != Displacement.MAINLINE) {
            return List.of();
        }
        Stream<PendingChange> candidates = spec.affectsAllTargets()
                ? state.graph.getChanges().stream()
                : Stream.concat(spec.targets().stream(), Stream.of(ChangeSpec.ALL_TARGETS))
                        .flatMap(target ->
                                state.graph.getTargetQueue(target).stream().limit(1));
        return candidates
                .filter(other -> !other.conclusiveBuilds.isEmpty() && !other.hasDependencies())
                .toList();
    }
}
