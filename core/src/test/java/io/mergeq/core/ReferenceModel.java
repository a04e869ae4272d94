package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.Verdict;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rebuilds the queue from its events by brute force, and checks the promises against that copy. */
final class ReferenceModel {
    private final Map<ChangeId, ChangeSpec> specs = new LinkedHashMap<>();
    private final Map<ChangeId, List<ChangeId>> dependencies = new HashMap<>();
    private final Map<ChangeId, FinalState> finalStates = new HashMap<>();
    private final Map<BuildId, ModelBuild> builds = new HashMap<>();
    private final Map<BuildId, BuildReport> reports = new HashMap<>();
    private final Set<BuildId> chargedBuilds = new HashSet<>();
    private final Set<BuildId> runningBuilds = new HashSet<>();
    private final Map<Long, ChangeId> idsBySequence = new HashMap<>();
    private int budget;
    private long mainlineLength;
    private boolean paused;

    private record ModelBuild(BuildSpec spec, List<ChangeId> dependenciesAtFunding) {}

    void applyEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeAccepted accepted) {
            ChangeSpec spec = accepted.spec();
            idsBySequence.put(accepted.sequence(), spec.id());
            dependencies.put(
                    spec.id(),
                    filterPending(specs.keySet()).stream()
                            .filter(id -> spec.targets().stream().anyMatch(specs.get(id)::affectsTarget))
                            .toList());
            assertThat(specs.put(spec.id(), spec)).as("earlier acceptance").isNull();
        } else if (event instanceof QueueEvent.BuildFunded funded) {
            checkFunding(funded.build());
        } else if (event instanceof QueueEvent.BuildCancelRequested cancel) {
            assertThat(runningBuilds.remove(cancel.build().id()))
                    .as("cancelled build was running")
                    .isTrue();
        } else if (event instanceof QueueEvent.BuildFinished finished) {
            BuildId id = finished.build().id();
            assertThat(chargedBuilds.remove(id))
                    .as("finished build was charged")
                    .isTrue();
            runningBuilds.remove(id);
            reports.put(id, finished.report());
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            checkVerdict(resolved.outcome().spec(), resolved.outcome().verdict());
        } else if (event instanceof QueueEvent.QueueInitialized initialized) {
            budget = initialized.budget();
        } else if (event instanceof QueueEvent.BudgetChanged changed) {
            budget = changed.budget();
        } else if (event instanceof QueueEvent.LandingPaused || event instanceof QueueEvent.LandingResumed) {
            paused = event instanceof QueueEvent.LandingPaused;
        }
    }

    /** Checks the invariants that hold between transitions. */
    void checkInvariants(QueueView queue) {
        assertThat(getIds(queue.getPendingChanges())).isEqualTo(filterPending(specs.keySet()));
        assertThat(getIds(queue.listChangesByAuthor("author"))).isEqualTo(filterPending(specs.keySet()));
        assertThat(queue.listChangesByAuthor("other")).isEmpty();
        for (PendingChange change : queue.getPendingChanges()) {
            assertThat(getIds(change.getDependencies())).isEqualTo(filterPending(dependencies.get(change.getId())));
        }
        SlotLedger ledger = queue.getLedger();
        assertThat(ledger.getChargedBuilds().stream().map(Build::getId).collect(Collectors.toSet()))
                .isEqualTo(chargedBuilds);
        assertThat(ledger.countRunningBuilds()).isEqualTo(runningBuilds.size());
        for (BuildKind kind : BuildKind.values()) {
            assertThat(ledger.countBuilds(kind, BuildState.CANCELLING))
                    .isEqualTo(chargedBuilds.stream()
                            .filter(id -> builds.get(id).spec().kind() == kind && !runningBuilds.contains(id))
                            .count());
        }
        long workerSlotCount = 0;
        for (WorkerSession session : ledger.getSessions()) {
            long freeCount = session.slotCount()
                    - chargedBuilds.stream()
                            .filter(id -> builds.get(id).spec().session().equals(session.id()))
                            .count();
            assertThat(freeCount).isNotNegative();
            if (!session.suspected() && !ledger.getDrainedWorkers().contains(session.workerName())) {
                workerSlotCount += freeCount;
            }
        }
        assertThat(ledger.getFreeSlotCount())
                .isEqualTo(Math.min(workerSlotCount, Math.max(0, budget - chargedBuilds.size())));

        Set<List<Object>> runningPaths = new HashSet<>();
        for (BuildId id : runningBuilds) {
            ModelBuild build = builds.get(id);
            BuildSpec spec = build.spec();
            boolean refuted = spec.kind() != BuildKind.PROBE
                    && build.dependenciesAtFunding().stream()
                            .anyMatch(dependency ->
                                    finalStates.containsKey(dependency) && !hasAssumedOutcome(build, dependency));
            assertThat(refuted || finalStates.containsKey(spec.head()))
                    .as("running build %s is obsolete", id)
                    .isFalse();
            assertThat(spec.kind() == BuildKind.HEDGE
                            || runningPaths.add(List.of(
                                    spec.head(),
                                    spec.kind(),
                                    filterPending(spec.assumesLanded().listIds(idsBySequence::get)))))
                    .as("running build %s is no duplicate", id)
                    .isTrue();
        }
        assertThat(reports.keySet())
                .as("builds that should have landed their heads")
                .noneMatch(this::canLand);
    }

    private void checkFunding(BuildSpec spec) {
        List<ChangeId> unresolved = filterPending(dependencies.get(spec.head()));
        assertThat(builds.put(spec.id(), new ModelBuild(spec, unresolved)))
                .as("earlier build with this id")
                .isNull();
        if (spec.kind() != BuildKind.PROBE) {
            assertThat(Stream.concat(
                            spec.assumesLanded().listIds(idsBySequence::get).stream(),
                            spec.assumesNotLanded().listIds(idsBySequence::get).stream()))
                    .containsExactlyInAnyOrderElementsOf(unresolved);
        }
        assertThat(Stream.concat(spec.assumesLanded().listIds(idsBySequence::get).stream(), Stream.of(spec.head()))
                        .map(id -> specs.get(id).parent())
                        .filter(Objects::nonNull))
                .as("parents of the changes in the tree")
                .noneMatch(spec.assumesNotLanded().listIds(idsBySequence::get)::contains);
        chargedBuilds.add(spec.id());
        runningBuilds.add(spec.id());
        assertThat(chargedBuilds).hasSizeLessThanOrEqualTo(budget);
    }

    private void checkVerdict(ChangeSpec spec, Verdict verdict) {
        if (verdict instanceof Verdict.Landed landed) {
            assertThat(builds.get(landed.build()).spec().head()).isEqualTo(spec.id());
            assertThat(landed.build()).matches(this::canLand);
            assertThat(landed.mainlineIndex()).isEqualTo(mainlineLength++);
            if (spec.parent() != null) {
                assertThat(finalStates.get(spec.parent())).isEqualTo(FinalState.LANDED);
            }
        } else if (verdict instanceof Verdict.Failed failed && failed.reason() == FailureReason.BUILD_FAILED) {
            ModelBuild build = builds.get(failed.build());
            assertThat(build.spec().head()).isEqualTo(spec.id());
            assertThat(reports.get(failed.build()).result()).isEqualTo(BuildResult.FAILED);
            assertThat(build.dependenciesAtFunding())
                    .filteredOn(id -> failed.target() == null || specs.get(id).affectsTarget(failed.target()))
                    .allMatch(id -> hasAssumedOutcome(build, id));
        } else if (verdict instanceof Verdict.Failed failed && failed.reason() == FailureReason.PARENT_NOT_LANDED) {
            assertThat(finalStates.get(spec.parent())).isIn(FinalState.FAILED, FinalState.CANCELLED);
        }
        assertThat(finalStates.put(spec.id(), verdict.state()))
                .as("earlier final state")
                .isNull();
    }

    private boolean canLand(BuildId id) {
        ModelBuild build = builds.get(id);
        return !paused
                && !finalStates.containsKey(build.spec().head())
                && build.spec().kind() != BuildKind.PROBE
                && reports.get(id).result() == BuildResult.PASSED
                && build.dependenciesAtFunding().stream().allMatch(dependency -> hasAssumedOutcome(build, dependency));
    }

    private boolean hasAssumedOutcome(ModelBuild build, ChangeId dependency) {
        FinalState state = finalStates.get(dependency);
        return state != null
                && (state == FinalState.LANDED)
                        == build.spec()
                                .assumesLanded()
                                .listIds(idsBySequence::get)
                                .contains(dependency);
    }

    private List<ChangeId> filterPending(Collection<ChangeId> ids) {
        return ids.stream().filter(id -> !finalStates.containsKey(id)).toList();
    }

    private static List<ChangeId> getIds(Collection<PendingChange> changes) {
        return changes.stream().map(PendingChange::getId).toList();
    }
}
