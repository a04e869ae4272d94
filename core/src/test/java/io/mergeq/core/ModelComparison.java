package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.ReferenceModel.ModelBuild;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueuePosition;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares the state machine's view of the queue with a {@link ReferenceModel}. */
final class ModelComparison {
    private final ReferenceModel model;

    ModelComparison(ReferenceModel model) {
        this.model = model;
    }

    /** Checks the invariants that hold between transitions. */
    void checkInvariants(QueueView queue) {
        assertThat(getIds(queue.getPendingChanges())).isEqualTo(model.order);
        assertThat(getIds(queue.listChangesByAuthor("author"))).isEqualTo(getIds(queue.getPendingAndHeldChanges()));
        Comparator<ChangeId> indexOrder = Comparator.comparing(
                id -> queue.findPendingChange(id).getPosition().index());
        assertThat(model.order.stream().filter(id -> !model.isPrioritized(id)).toList())
                .isSortedAccordingTo(indexOrder);
        // No move passes a change that has been overtaken in two rounds.
        long barrierRank =
                PendingChange.computeRank(0, queue.getControls().moveLimit().computeBarrier(queue.getTimeMs()));
        assertThat(model.order.stream()
                        .filter(id -> queue.findPendingChange(id).getRank() >= barrierRank)
                        .toList())
                .isSortedAccordingTo(Comparator.comparing((ChangeId id) -> !model.isPrioritized(id))
                        .thenComparing(indexOrder));
        assertThat(queue.listChangesByAuthor("other")).isEmpty();
        for (PendingChange change : queue.getPendingChanges()) {
            checkEdges(change);
            checkPosition(change, queue);
        }
        checkLedger(queue.getLedger());
        checkRunningBuilds();
        assertThat(model.reports.keySet())
                .as("builds that should have landed their heads")
                .noneMatch(id -> model.canLand(id)
                        && !queue.findPendingChange(model.builds.get(id).spec().head())
                                .isAwaitingCheck());
    }

    /** A change is away from its permanent index, or keeps another from landing, only during a fault of the mainline or a hold. */
    private void checkPosition(PendingChange change, QueueView queue) {
        QueuePosition position = change.getPosition();
        assertThat(model.getPermanentSequences(change.getId())).contains(position.originalIndex());
        if (position.index() != position.originalIndex()) {
            assertThat(position.index()).isEqualTo(model.findReleaseSequence(change.getId()));
        }
        if (position.index() != position.originalIndex() || change.isAwaitingCheck()) {
            assertThat(queue.getAttribution().getMainlineFault() != null
                            || !queue.getMainline().getHeldChanges().isEmpty())
                    .as("fault or hold that displaces %s", change)
                    .isTrue();
        }
    }

    private void checkLedger(SlotLedger ledger) {
        assertThat(ledger.getChargedBuilds().stream().map(Build::getId).collect(Collectors.toSet()))
                .isEqualTo(model.chargedBuilds);
        assertThat(ledger.getCluster().countRuns(BuildState.RUNNING)).isEqualTo(model.runningBuilds.size());
        for (BuildKind kind : BuildKind.values()) {
            assertThat(ledger.getCluster().countRuns(kind, BuildState.CANCELLING))
                    .isEqualTo(model.chargedBuilds.stream()
                            .filter(id ->
                                    model.builds.get(id).spec().kind() == kind && !model.runningBuilds.contains(id))
                            .count());
        }
        long workerSlotCount = 0;
        for (WorkerSession session : ledger.getSessions()) {
            long freeCount = session.slotCount()
                    - model.chargedBuilds.stream()
                            .filter(id -> model.builds.get(id).spec().session().equals(session.id()))
                            .count();
            assertThat(freeCount).isNotNegative();
            if (!session.suspected()
                    && !model.quarantinedWorkers.contains(session.workerName())
                    && !ledger.getCluster().getDrainedWorkers().contains(session.workerName())) {
                workerSlotCount += freeCount;
            }
        }
        assertThat(ledger.getFreeSlotCount())
                .isEqualTo(Math.min(workerSlotCount, Math.max(0, model.budget - model.chargedBuilds.size())));
    }

    private void checkRunningBuilds() {
        Map<List<Object>, Integer> buildCountsByPath = new HashMap<>();
        for (BuildId id : model.runningBuilds) {
            ModelBuild build = model.builds.get(id);
            BuildSpec spec = build.spec();
            if (spec.kind() == BuildKind.MAINLINE_CHECK) {
                continue;
            }
            boolean refuted = !build.overtaken().isEmpty()
                    || (spec.kind() == BuildKind.PROBE ? build.included() : build.dependencies())
                            .stream()
                                    .anyMatch(dependency -> model.finalStates.containsKey(dependency)
                                            && !model.hasAssumedOutcome(build, dependency));
            assertThat(refuted || model.finalStates.containsKey(spec.head()))
                    .as("running build %s is obsolete", id)
                    .isFalse();
            assertThat(buildCountsByPath.merge(
                            List.of(
                                    spec.head(),
                                    spec.kind(),
                                    Set.copyOf(
                                            spec.kind() == BuildKind.PROBE
                                                    ? build.included()
                                                    : model.filterPending(build.included()))),
                            1,
                            Integer::sum))
                    .as("running builds with the path and kind of %s", id)
                    .isLessThanOrEqualTo(spec.kind() == BuildKind.HEDGE ? 4 : 1);
        }
    }

    private void checkEdges(PendingChange change) {
        List<ChangeId> expected = model.findDependencies(change.getId());
        assertThat(getIds(change.getDependencies())).isEqualTo(expected);
        assertThat(change.countDependencies()).isEqualTo(expected.size());
        assertThat(getIds(change.listNearestDependencies(2)))
                .isEqualTo(expected.subList(Math.max(0, expected.size() - 2), expected.size()));
        for (Build build : change.getRunningBuilds()) {
            Map<Boolean, List<ChangeId>> partition = expected.stream()
                    .collect(Collectors.partitioningBy(
                            model.builds.get(build.getId()).included()::contains));
            assertThat(Map.of(
                            true,
                            getIds(build.getIncludedDependencies()),
                            false,
                            getIds(build.getOmittedDependencies())))
                    .isEqualTo(partition);
        }
    }

    private static List<ChangeId> getIds(Collection<PendingChange> changes) {
        return changes.stream().map(PendingChange::getId).toList();
    }
}
