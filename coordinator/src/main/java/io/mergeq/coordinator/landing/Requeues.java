package io.mergeq.coordinator.landing;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.LandableUnit;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.RequeuedChanges;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How the requeued changes relate to those that can land.
 *
 * @param returningIds the requeued changes that can land only alone, and ahead of their dependencies
 * @param overtakingIds the ids of the landable units that would land ahead of a conflicting requeued change
 */
record Requeues(Set<ChangeId> requeuedIds, List<ChangeId> returningIds, Set<ChangeId> overtakingIds) {
    static final Requeues NONE = new Requeues(Set.of(), List.of(), Set.of());

    static Requeues readRequeues(QueueView queue, List<LandableUnit> landableUnits) {
        List<PendingChange> requeuedChanges = RequeuedChanges.listChanges(queue);
        return new Requeues(
                Set.copyOf(listIds(requeuedChanges.stream())),
                listIds(requeuedChanges.stream()
                        .filter(change -> change.hasDependencies()
                                && RequeuedChanges.canLandFirst(change)
                                && !queue.isLandingPausedFor(change))),
                Set.copyOf(listIds(landableUnits.stream()
                        .filter(unit ->
                                unit.changes().stream().anyMatch(change -> overtakesAny(change, requeuedChanges)))
                        .map(unit -> unit.changes().get(0)))));
    }

    private static boolean overtakesAny(PendingChange change, List<PendingChange> requeuedChanges) {
        return !change.isPrioritized()
                && requeuedChanges.stream()
                        .anyMatch(
                                other -> other.getPosition().precedes(change.getPosition()) && other.dependsOn(change));
    }

    private static List<ChangeId> listIds(Stream<PendingChange> changes) {
        return changes.map(PendingChange::getId).toList();
    }
}
