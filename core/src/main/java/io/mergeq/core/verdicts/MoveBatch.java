package io.mergeq.core.verdicts;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.QueuePosition;
import io.mergeq.core.model.SequenceSet;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.TargetQueue;
import io.mergeq.core.state.VisitedRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive moves of one transition. The result equals that of separate moves, but a change that many of them pass is read and updated
 * once. Until {@link #completeMoves}, the builds of the passed changes lack their new omissions.
 *
 * <p>A move reverses the edges with the conflicting changes that it passes. A build that includes a change which now follows
 * its head is refuted, and a build that lacks a new dependency assumes that this dependency does not land. A build that
 * includes both ends of a reversed edge is refuted too, because the order of two merges can change their result.
 */
final class MoveBatch {
    private final QueueState state;
    private final BuildManager builds;
    private final Set<PendingChange> affectedChanges = new LinkedHashSet<>();

    /** The moved and the passed changes. No group that can land has one of them. */
    private final Set<PendingChange> reorderedChanges = new LinkedHashSet<>();

    /** The changes that have moved ahead of a conflicting one. */
    private final List<PendingChange> advancedChanges = new ArrayList<>();

    private final VisitedRanges passedRanges = new VisitedRanges();
    private final VisitedRanges dependentRanges = new VisitedRanges();

    /** Caches the changes that the current move has passed, which most moves never list. */
    private @Nullable SequenceSet passedSequences;

    MoveBatch(QueueState state, BuildManager builds) {
        this.state = state;
        this.builds = builds;
    }

    /** Moves {@code change} to {@code position}. It keeps its priority unless it moves back. No limit on moves applies. */
    void moveChange(PendingChange change, QueuePosition position) {
        Long barrier = change.moveBarrier == null
                        || position.index() > change.getPosition().index()
                ? null
                : Long.valueOf(Math.min(change.moveBarrier, position.index()));
        state.graph.orderStale |= change.isPrioritized();
        moveChange(change, position, barrier);
    }

    /** Returns whether {@code change} has passed a conflicting change. */
    boolean moveChange(PendingChange change, QueuePosition position, @Nullable Long barrier) {
        long formerRank = change.getRank();
        PendingChange successor = state.graph.moveChange(change, position, barrier);
        state.events.add(new QueueEvent.ChangeMoved(change.getId(), successor == null ? null : successor.getId()));
        boolean hasPassedChange = change.conflicts.hasChangeUpTo(formerRank);
        passedSequences = null;
        if (hasPassedChange && change.getRank() < formerRank) {
            advancedChanges.add(change);
            if (change.hasValidBuild()) {
                change.conflicts
                        .listChangesUpTo(formerRank)
                        .forEach(other -> builds.refuteBuilds(change, other, false));
            }
        } else if (hasPassedChange) {
            if (state.graph.omissions.mayBeIncluded(change)) {
                change.conflicts
                        .listBuiltChangesUpTo(formerRank)
                        .forEach(other -> builds.refuteBuilds(other, change, false));
            }
            if (change.hasValidBuild()) {
                addDependencies(change, getPassedSequences(change, formerRank));
            }
        }
        refuteGroups(change, formerRank);
        if (hasPassedChange && state.getRules().orderRules().refutesReorderedBuilds()) {
            refuteReorderedBuilds(change, formerRank);
        }
        return hasPassedChange;
    }

    /** Returns the changes whose verdict may have become due. */
    Set<PendingChange> completeMoves() {
        Map<BitSet, SequenceSet> sequencesByIndexes = new HashMap<>();
        advancedChanges.sort(PendingChange.QUEUE_ORDER);
        findAdvancedDependencies()
                .forEach((head, indexes) -> addDependencies(
                        head,
                        sequencesByIndexes.computeIfAbsent(
                                indexes,
                                unused -> PendingChange.collectSequences(indexes.stream()
                                        .mapToObj(advancedChanges::get)
                                        .toList()))));
        affectedChanges.addAll(reorderedChanges);
        return affectedChanges;
    }

    /** A change that has moved between two changes of a group's tree could wait for the group, and the group for it. */
    private void refuteGroups(PendingChange change, long formerRank) {
        List<PendingChange> changes = new ArrayList<>(List.of(change));
        reorderedChanges.add(change);
        passedRanges.visitChangesUpTo(change, formerRank, other -> {
            if (reorderedChanges.add(other)) {
                changes.add(other);
            }
        });
        builds.getGroups().refutePathsWith(changes);
    }

    /** Refutes the builds that have {@code change} and a change that it has passed in their former order. */
    private void refuteReorderedBuilds(PendingChange change, long formerRank) {
        dependentRanges.visitChangesUpTo(change, Long.MAX_VALUE, head -> {
            if (head.hasHadBuild()) {
                affectedChanges.add(head);
            }
        });
        if (state.graph.omissions.mayBeIncluded(change)) {
            for (PendingChange head : change.conflicts.listBuiltDependents()) {
                builds.refuteBuilds(
                        head,
                        change,
                        false,
                        build -> build.includesAnyDependency(getPassedSequences(change, formerRank)));
            }
        }
    }

    private SequenceSet getPassedSequences(PendingChange change, long formerRank) {
        if (passedSequences == null) {
            passedSequences = PendingChange.collectSequences(change.conflicts.listChangesUpTo(formerRank));
        }
        return passedSequences;
    }

    /** Returns, for each reordered change with a valid build, the indexes of its dependencies in the sorted {@link #advancedChanges}. */
    private Map<PendingChange, BitSet> findAdvancedDependencies() {
        IdentityHashMap<TargetQueue, List<Integer>> indexesByQueue = new IdentityHashMap<>();
        for (int index = 0; index < advancedChanges.size(); index++) {
            for (TargetQueue queue : advancedChanges.get(index).getConflictQueues()) {
                indexesByQueue
                        .computeIfAbsent(queue, unused -> new ArrayList<>(1))
                        .add(index);
            }
        }
        Map<PendingChange, BitSet> indexesByHead = new HashMap<>();
        Map<List<Integer>, List<TargetQueue>> queuesByIndexes = new HashMap<>();
        indexesByQueue.forEach((queue, indexes) -> queuesByIndexes
                .computeIfAbsent(indexes, unused -> new ArrayList<>(1))
                .add(queue));
        queuesByIndexes.forEach((indexes, queues) -> {
            BitSet indexesAhead = new BitSet();
            int aheadCount = 0;
            for (PendingChange head : state.graph.listBuiltChangesBehind(queues, advancedChanges.get(indexes.get(0)))) {
                if (reorderedChanges.contains(head) && head.hasValidBuild()) {
                    while (aheadCount < indexes.size()
                            && advancedChanges.get(indexes.get(aheadCount)).getRank() < head.getRank()) {
                        indexesAhead.set(indexes.get(aheadCount++));
                    }
                    indexesByHead.computeIfAbsent(head, unused -> new BitSet()).or(indexesAhead);
                }
            }
        });
        return indexesByHead;
    }

    private void addDependencies(PendingChange head, SequenceSet sequences) {
        head.getBuilds().forEach(build -> build.addDependencies(sequences));
        state.graph.omissions.addOmissions(head, sequences);
    }
}
