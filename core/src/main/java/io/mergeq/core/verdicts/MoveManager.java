package io.mergeq.core.verdicts;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueuePosition;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps the urgent changes and their stack ancestors as far ahead as the {@link MoveLimit} allows. During a pause the
 * other changes cannot land anyway, so no limit applies.
 */
@Internal
public final class MoveManager {
    private final QueueState state;
    private final BuildManager builds;

    MoveManager(QueueState state, BuildManager builds) {
        this.state = state;
        this.builds = builds;
    }

    public void setUrgent(PendingChange change, boolean urgent) {
        change.urgent = urgent;
        state.graph.orderStale = true;
        state.mainline.heldChanges.recordModification();
    }

    /**
     * Applies the moves that the urgencies call for, and returns the changes whose verdict may have become due. Moves wait while
     * a landing intent is open, because its members must not gain a dependency.
     */
    Set<PendingChange> applyDueMoves() {
        if (!state.graph.orderStale
                || state.mainline.intent != null
                || !state.getRules().orderRules().movesUrgentChanges()) {
            return Set.of();
        }
        state.graph.orderStale = false;
        NavigableSet<PendingChange> current = new TreeSet<>(
                Comparator.comparingLong(change -> change.getPosition().index()));
        NavigableSet<PendingChange> expected = new TreeSet<>(current.comparator());
        for (PendingChange change : state.graph.getChanges()) {
            if (change.isPrioritized()) {
                current.add(change);
            }
            PendingChange ancestor = change.urgent ? change : null;
            while (ancestor != null && expected.add(ancestor)) {
                ancestor = ancestor.pendingParent;
            }
        }
        // In these orders, no change passes a stack ancestor or descendant.
        MoveBatch batch = beginMoves();
        for (PendingChange change : current.descendingSet()) {
            if (!expected.contains(change)) {
                batch.moveChange(change, change.getPosition(), null);
            }
        }
        long queueBarrier =
                state.getLandingPause() == null ? state.controls.moveLimit().computeBarrier(state.getTimeMs()) : 0;
        for (PendingChange change : expected) {
            QueuePosition position = change.getPosition();
            long barrier = Math.min(queueBarrier, position.index());
            if (PendingChange.computeRank(position.index(), barrier) < change.getRank()
                    && batch.moveChange(change, position, barrier)) {
                state.controls = state.controls.withMoveLimit(state.getRules()
                        .orderRules()
                        .recordMove(state.controls.moveLimit(), state.getTimeMs(), state.nextSequence));
            }
        }
        return batch.completeMoves();
    }

    MoveBatch beginMoves() {
        return new MoveBatch(state, builds);
    }

    /** Must precede the removal of {@code change}, which has become final, from the graph. */
    void recordVerdict(PendingChange change) {
        if (change.isPrioritized()) {
            state.controls = state.controls.withMoveLimit(state.getRules()
                    .orderRules()
                    .recordVerdictAfterMove(state.controls.moveLimit(), state.getTimeMs()));
        }
    }

    /** Clears the urgency of {@code root} and its stack descendants, so that they move back. */
    void clearPriority(PendingChange root) {
        NavigableSet<PendingChange> worklist = new TreeSet<>(PendingChange.QUEUE_ORDER);
        for (PendingChange change = root; change != null; change = worklist.pollFirst()) {
            if (change.urgent) {
                setUrgent(change, false);
                state.events.add(new QueueEvent.ControlApplied(
                        new Control.SetChangeUrgent(change.getId(), false, Control.SetChangeUrgent.SYSTEM_ACTOR)));
            }
            worklist.addAll(change.pendingChildren);
        }
    }
}
