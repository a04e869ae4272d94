package io.mergeq.core.verdicts;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueuePosition;
import io.mergeq.core.model.SequenceSet;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the urgent changes and their stack ancestors as far ahead as the {@link MoveLimit} allows. During a pause the
 * other changes cannot land anyway, so no limit applies.
 *
 * <p>A move reverses the edges with the conflicting changes that it passes. A build that includes a change which now follows
 * its head is refuted, and a build that lacks a new dependency assumes that this dependency does not land. A build that
 * includes both ends of a reversed edge is refuted too, because the order of two merges can change their result.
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
        Set<PendingChange> affectedChanges = new LinkedHashSet<>();
        for (PendingChange change : current.descendingSet()) {
            if (!expected.contains(change)) {
                moveChange(change, change.getPosition(), null, affectedChanges);
            }
        }
        long queueBarrier =
                state.getLandingPause() == null ? state.controls.moveLimit().computeBarrier(state.getTimeMs()) : 0;
        for (PendingChange change : expected) {
            QueuePosition position = change.getPosition();
            long barrier = Math.min(queueBarrier, position.index());
            if (PendingChange.computeRank(position.index(), barrier) < change.getRank()
                    && moveChange(change, position, barrier, affectedChanges)) {
                state.controls = state.controls.withMoveLimit(state.getRules()
                        .orderRules()
                        .recordMove(state.controls.moveLimit(), state.getTimeMs(), state.nextSequence));
            }
        }
        return affectedChanges;
    }

    /**
     * Moves {@code change} to {@code position}, and returns the changes whose verdict may have become due. The change keeps its priority
     * unless it moves back. No {@link MoveLimit} applies.
     */
    Set<PendingChange> moveChange(PendingChange change, QueuePosition position) {
        Long barrier = change.moveBarrier == null
                        || position.index() > change.getPosition().index()
                ? null
                : Long.valueOf(Math.min(change.moveBarrier, position.index()));
        state.graph.orderStale |= change.isPrioritized();
        Set<PendingChange> affectedChanges = new LinkedHashSet<>();
        moveChange(change, position, barrier, affectedChanges);
        return affectedChanges;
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

    /** Returns whether {@code change} has passed a conflicting change. */
    private boolean moveChange(
            PendingChange change, QueuePosition position, @Nullable Long barrier, Set<PendingChange> affectedChanges) {
        long rank = PendingChange.computeRank(position.index(), barrier);
        boolean movesAhead = rank < change.getRank();
        List<PendingChange> passedChanges = change.conflicts.listChangesUpTo(rank);
        PendingChange successor = state.graph.moveChange(change, position, barrier);
        state.events.add(new QueueEvent.ChangeMoved(change.getId(), successor == null ? null : successor.getId()));
        if (movesAhead) {
            reverseEdges(List.of(change), passedChanges);
        } else {
            reverseEdges(passedChanges, List.of(change));
        }
        affectedChanges.add(change);
        affectedChanges.addAll(passedChanges);
        List<PendingChange> reorderedChanges = new ArrayList<>(passedChanges);
        reorderedChanges.add(change);
        // A change that has moved between two changes of a group's tree could wait for the group, and the group for it.
        builds.getGroups().refutePathsWith(reorderedChanges);
        if (state.getRules().orderRules().refutesReorderedBuilds() && !passedChanges.isEmpty()) {
            refuteReorderedBuilds(change, passedChanges, affectedChanges);
        }
        return !passedChanges.isEmpty();
    }

    /** Refutes the builds that have {@code change} and one of {@code passedChanges} in their former order. */
    private void refuteReorderedBuilds(
            PendingChange change, List<PendingChange> passedChanges, Set<PendingChange> affectedChanges) {
        for (PendingChange head : change.conflicts.listBuiltDependents()) {
            builds.refuteBuilds(
                    head, change, false, build -> passedChanges.stream().anyMatch(build::includesDependency));
            affectedChanges.add(head);
        }
    }

    /** Updates the builds after each of {@code dependencies} has come ahead of each of {@code dependents}. */
    private void reverseEdges(List<PendingChange> dependencies, List<PendingChange> dependents) {
        SequenceSet sequences = PendingChange.collectSequences(dependencies);
        List<PendingChange> builtDependencies = dependencies.stream()
                .filter(dependency -> dependency.fundedBuildCount > 0)
                .toList();
        for (PendingChange dependent : dependents) {
            builtDependencies.forEach(dependency -> builds.refuteBuilds(dependency, dependent, false));
            if (dependent.fundedBuildCount > 0) {
                dependent.getBuilds().forEach(build -> build.addDependencies(sequences));
                state.graph.omissions.addOmissions(dependent, dependencies);
            }
        }
    }
}
