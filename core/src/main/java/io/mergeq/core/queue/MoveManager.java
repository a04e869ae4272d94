package io.mergeq.core.queue;

import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.BuildManager;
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
final class MoveManager {
    /** The actor of an urgency that the state machine clears. No user may have this name. */
    private static final String SYSTEM_ACTOR = "(mergeq)";

    private final QueueState state;
    private final BuildManager builds;

    MoveManager(QueueState state, BuildManager builds) {
        this.state = state;
        this.builds = builds;
    }

    void setUrgent(PendingChange change, boolean urgent) {
        change.urgent = urgent;
        state.graph.orderStale = true;
    }

    /**
     * Applies the moves that the urgencies call for, and returns the changes whose verdict may have become due. Moves wait while
     * a landing intent is open, because its members must not gain a dependency.
     */
    Set<PendingChange> applyDueMoves() {
        if (!state.graph.orderStale || state.mainline.intent != null || state.rulesVersion < RulesVersion.V2) {
            return Set.of();
        }
        state.graph.orderStale = false;
        NavigableSet<PendingChange> current = new TreeSet<>(Comparator.comparingLong(PendingChange::getSequence));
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
                moveChange(change, null, affectedChanges);
            }
        }
        long queueBarrier =
                state.getLandingPause() == null ? state.controls.moveLimit().computeBarrier(state.timeMs) : 0;
        for (PendingChange change : expected) {
            long barrier = Math.min(queueBarrier, change.getSequence());
            if (change.computeRank(barrier) < change.getRank()) {
                moveChange(change, barrier, affectedChanges);
            }
        }
        return affectedChanges;
    }

    /** Clears the urgency of {@code root} and its stack descendants, so that they move back. */
    void clearPriority(PendingChange root) {
        NavigableSet<PendingChange> worklist = new TreeSet<>(PendingChange.QUEUE_ORDER);
        for (PendingChange change = root; change != null; change = worklist.pollFirst()) {
            if (change.urgent) {
                setUrgent(change, false);
                state.events.add(new QueueEvent.ControlApplied(
                        new Control.SetChangeUrgent(change.getId(), false, SYSTEM_ACTOR)));
            }
            worklist.addAll(change.pendingChildren);
        }
    }

    private void moveChange(PendingChange change, @Nullable Long barrier, Set<PendingChange> affectedChanges) {
        long rank = change.computeRank(barrier);
        boolean movesAhead = rank < change.getRank();
        List<PendingChange> passedChanges = change.conflicts.listChangesUpTo(rank);
        PendingChange successor = state.graph.moveChange(change, barrier);
        state.events.add(new QueueEvent.ChangeMoved(change.getId(), successor == null ? null : successor.getId()));
        if (movesAhead && !passedChanges.isEmpty()) {
            state.controls = state.controls.withMoveLimit(
                    state.controls.moveLimit().withMove(state.timeMs, state.nextSequence, state.rulesVersion));
        }
        if (movesAhead) {
            reverseEdges(List.of(change), passedChanges);
        } else {
            reverseEdges(passedChanges, List.of(change));
        }
        affectedChanges.add(change);
        affectedChanges.addAll(passedChanges);
        if (state.rulesVersion >= RulesVersion.V3 && !passedChanges.isEmpty()) {
            refuteReorderedBuilds(change, passedChanges, affectedChanges);
        }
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
