package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Rebuilds the queue from its events by brute force, and checks each funding and verdict against that copy. */
final class ReferenceModel {
    final Map<ChangeId, ChangeSpec> specs = new LinkedHashMap<>();
    final List<ChangeId> order = new ArrayList<>();
    private final Map<ChangeId, Long> acceptanceSequences = new HashMap<>();
    private final Map<ChangeId, HoldReason> holdReasons = new HashMap<>();

    /** The sequences at which a change may stay: that of its acceptance, or of a release after a hold that a suspect caused. */
    private final Map<ChangeId, Set<Long>> permanentSequences = new HashMap<>();

    private final Map<ChangeId, Long> releaseSequences = new HashMap<>();
    private final Set<ChangeId> changesBehindSuspects = new HashSet<>();
    private final Set<ChangeId> urgentChanges = new HashSet<>();
    private final Map<Long, ChangeId> idsBySequence = new HashMap<>();
    final Map<ChangeId, FinalState> finalStates = new HashMap<>();
    final Map<BuildId, ModelBuild> builds = new HashMap<>();
    final Map<BuildId, BuildReport> reports = new HashMap<>();
    final Set<BuildId> chargedBuilds = new HashSet<>();
    final Set<BuildId> runningBuilds = new HashSet<>();
    private final List<ChangeId> mainline = new ArrayList<>();
    private final Map<ChangeId, Integer> requiredPassCounts = new HashMap<>();
    private final Set<BuildId> invalidatedBuilds = new HashSet<>();
    final Set<ChangeId> overtakingChanges = new HashSet<>();
    final Set<String> quarantinedWorkers = new HashSet<>();
    int budget;

    private boolean paused;
    private boolean pauseAllowsUrgent;

    /** Moves update {@code dependencies}, and add to {@code overtaken} the included changes that they reorder. */
    record ModelBuild(BuildSpec spec, List<ChangeId> included, Set<ChangeId> dependencies, Set<ChangeId> overtaken) {}

    void applyEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeAccepted accepted) {
            ChangeSpec spec = accepted.spec();
            order.add(spec.id());
            acceptanceSequences.put(spec.id(), accepted.sequence());
            idsBySequence.put(accepted.sequence(), spec.id());
            assertThat(specs.put(spec.id(), spec)).as("earlier acceptance").isNull();
        } else if (event instanceof MainlineEvent.ChangeHeld held) {
            applyHold(held.change());
            holdReasons.put(held.change(), held.reason());
        } else if (event instanceof MainlineEvent.ChangeReleased released) {
            order.add(released.change());
            idsBySequence.put(released.sequence(), released.change());
            applyRelease(released.change(), released.sequence());
        } else if (event instanceof AttributionEvent.FailuresDiscarded discarded) {
            invalidatedBuilds.addAll(discarded.builds());
        } else if (event instanceof AttributionEvent.PassesRequired requirement) {
            requiredPassCounts.put(requirement.change(), requirement.passCount());
        } else if (event instanceof AttributionEvent.WorkerQuarantined quarantined) {
            quarantinedWorkers.add(quarantined.workerName());
        } else if (event instanceof AttributionEvent.WorkerReinstated reinstated) {
            quarantinedWorkers.remove(reinstated.workerName());
        } else if (event instanceof QueueEvent.ChangeMoved moved) {
            applyMove(moved);
        } else if (event instanceof QueueEvent.ControlApplied applied) {
            applyControl(applied.control());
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
        }
    }

    private void applyControl(Control control) {
        if (control instanceof Control.SetBudget changed) {
            budget = changed.budget();
        } else if (control instanceof Control.SetChangeUrgent urgency) {
            urgentChanges.remove(urgency.change());
            if (urgency.urgent()) {
                urgentChanges.add(urgency.change());
            }
        } else if (control instanceof Control.PauseLanding || control instanceof Control.ResumeLanding) {
            paused = control instanceof Control.PauseLanding;
            pauseAllowsUrgent = control instanceof Control.PauseLanding pause && pause.allowUrgent();
        }
    }

    private void applyHold(ChangeId held) {
        order.remove(held);
        for (ModelBuild build : builds.values()) {
            if (build.spec().head().equals(held)) {
                invalidatedBuilds.add(build.spec().id());
            } else if (build.included().contains(held)) {
                build.overtaken().add(held);
            } else {
                build.dependencies().remove(held);
            }
        }
    }

    private void applyRelease(ChangeId id, long sequence) {
        HoldReason reason = holdReasons.remove(id);
        Set<Long> sequences = getPermanentSequences(id);
        if (reason == HoldReason.SUSPECTED) {
            sequences.clear();
        }
        if (reason.isCausedBySuspect()
                || changesBehindSuspects.contains(specs.get(id).parent())) {
            changesBehindSuspects.add(id);
        }
        if (changesBehindSuspects.contains(id)) {
            sequences.add(sequence);
        }
        releaseSequences.put(id, sequence);
    }

    Set<Long> getPermanentSequences(ChangeId id) {
        return permanentSequences.computeIfAbsent(id, unused -> new HashSet<>(Set.of(acceptanceSequences.get(id))));
    }

    /** Returns null if the change has never been released. */
    Long findReleaseSequence(ChangeId id) {
        return releaseSequences.get(id);
    }

    /** Returns whether a change that conflicts with {@code id} and must precede it is held for the mainline. */
    private boolean followsHeldChange(ChangeId id) {
        return !overtakingChanges.contains(id)
                && holdReasons.entrySet().stream()
                        .filter(entry -> entry.getValue() == HoldReason.MAINLINE_BROKEN)
                        .map(Map.Entry::getKey)
                        .anyMatch(held -> hasConflict(id, held)
                                && Collections.max(getPermanentSequences(held))
                                        < Collections.min(getPermanentSequences(id)));
    }

    private void applyMove(QueueEvent.ChangeMoved move) {
        List<ChangeId> oldDependencies = findDependencies(move.change());
        order.remove(move.change());
        order.add(move.before() == null ? order.size() : order.indexOf(move.before()), move.change());
        List<ChangeId> passedChanges = order.stream()
                .filter(id -> hasConflict(id, move.change())
                        && oldDependencies.contains(id) != (order.indexOf(id) < order.indexOf(move.change())))
                .toList();
        for (ModelBuild build : builds.values()) {
            if (order.contains(build.spec().head())) {
                List<ChangeId> dependencies = findDependencies(build.spec().head());
                build.dependencies()
                        .removeIf(id -> order.contains(id) && !build.included().contains(id));
                build.dependencies().addAll(dependencies);
                filterPending(build.included()).stream()
                        .filter(id -> !dependencies.contains(id))
                        .forEach(build.overtaken()::add);
                if (build.included().contains(move.change())
                        && build.included().stream().anyMatch(passedChanges::contains)) {
                    build.overtaken().add(move.change());
                }
            }
        }
    }

    List<ChangeId> findDependencies(ChangeId head) {
        return order.subList(0, order.indexOf(head)).stream()
                .filter(id -> hasConflict(head, id))
                .toList();
    }

    private boolean hasConflict(ChangeId first, ChangeId second) {
        return specs.get(first).targets().stream().anyMatch(specs.get(second)::affectsTarget);
    }

    boolean isPrioritized(ChangeId id) {
        return urgentChanges.contains(id)
                || order.stream().anyMatch(child -> id.equals(specs.get(child).parent()) && isPrioritized(child));
    }

    private void checkFunding(BuildSpec spec) {
        List<ChangeId> unresolved = spec.kind() == BuildKind.MAINLINE_CHECK ? List.of() : findDependencies(spec.head());
        List<ChangeId> included = spec.assumesLanded().listIds(idsBySequence::get);
        List<ChangeId> omitted = spec.assumesNotLanded().listIds(idsBySequence::get);
        assertThat(included)
                .isEqualTo(unresolved.stream().filter(included::contains).toList());
        assertThat(builds.put(spec.id(), new ModelBuild(spec, included, new HashSet<>(unresolved), new HashSet<>())))
                .as("earlier build with this id")
                .isNull();
        if (spec.kind() != BuildKind.PROBE) {
            assertThat(Stream.concat(included.stream(), omitted.stream()))
                    .containsExactlyInAnyOrderElementsOf(unresolved);
        }
        assertThat(Stream.concat(included.stream(), Stream.of(spec.head()))
                        .filter(specs::containsKey)
                        .map(id -> specs.get(id).parent())
                        .filter(Objects::nonNull))
                .as("parents of the changes in the tree")
                .noneMatch(omitted::contains);
        chargedBuilds.add(spec.id());
        runningBuilds.add(spec.id());
        assertThat(chargedBuilds).hasSizeLessThanOrEqualTo(budget);
    }

    private void checkVerdict(ChangeSpec spec, Verdict verdict) {
        if (verdict instanceof Verdict.Landed landed) {
            assertThat(builds.get(landed.build()).spec().head()).isEqualTo(spec.id());
            assertThat(landed.build()).matches(this::canLand);
            assertThat(landed.mainlineIndex()).isEqualTo(mainline.size());
            ModelBuild build = builds.get(landed.build());
            assertThat(mainline.stream().skip(build.spec().mainlineLength()).filter(id -> hasConflict(spec.id(), id)))
                    .as("conflicting changes that landed after the funding")
                    .containsExactlyInAnyOrderElementsOf(build.included());
            // Changes without a common target may land in any order, also before a change that affects all targets.
            List<String> literalTargets = Stream.concat(
                            specs.values().stream().flatMap(other -> other.targets().stream()), Stream.of("unlisted"))
                    .filter(target -> !target.equals(ChangeSpec.ALL_TARGETS) && spec.affectsTarget(target))
                    .distinct()
                    .toList();
            for (String target : literalTargets) {
                Predicate<ChangeId> affectsTarget = id -> specs.get(id).affectsTarget(target);
                assertThat(mainline.stream().skip(build.spec().mainlineLength()).filter(affectsTarget))
                        .as("the order of the changes on target %s", target)
                        .containsExactlyElementsOf(
                                build.included().stream().filter(affectsTarget).toList());
            }
            mainline.add(spec.id());
            if (spec.parent() != null) {
                assertThat(finalStates.get(spec.parent())).isEqualTo(FinalState.LANDED);
            }
        } else if (verdict instanceof Verdict.Failed failed && failed.reason() == FailureReason.BUILD_FAILED) {
            ModelBuild build = builds.get(failed.build());
            assertThat(build.spec().head()).isEqualTo(spec.id());
            assertThat(invalidatedBuilds).doesNotContain(failed.build());
            assertThat(reports.get(failed.build()).result()).isEqualTo(BuildResult.FAILED);
            assertThat(build.dependencies())
                    .filteredOn(id -> failed.target() == null || specs.get(id).affectsTarget(failed.target()))
                    .allMatch(id -> hasAssumedOutcome(build, id));
        } else if (verdict instanceof Verdict.Failed failed && failed.reason() == FailureReason.PARENT_NOT_LANDED) {
            assertThat(finalStates.get(spec.parent())).isIn(FinalState.FAILED, FinalState.CANCELLED);
        }
        order.remove(spec.id());
        assertThat(finalStates.put(spec.id(), verdict.state()))
                .as("earlier final state")
                .isNull();
    }

    boolean canLand(BuildId id) {
        ChangeId head = builds.get(id).spec().head();
        return isMatchingPass(id)
                && reports.keySet().stream()
                                .filter(other -> builds.get(other).spec().head().equals(head) && isMatchingPass(other))
                                .count()
                        >= requiredPassCounts.getOrDefault(head, 1);
    }

    private boolean isMatchingPass(BuildId id) {
        ModelBuild build = builds.get(id);
        return !finalStates.containsKey(build.spec().head())
                && build.spec().kind() != BuildKind.MAINLINE_CHECK
                && !invalidatedBuilds.contains(id)
                && (isPrioritized(build.spec().head())
                        || !followsHeldChange(build.spec().head()))
                && (!paused || (pauseAllowsUrgent && isPrioritized(build.spec().head())))
                && build.spec().kind() != BuildKind.PROBE
                && reports.get(id).result() == BuildResult.PASSED
                && build.dependencies().stream().allMatch(dependency -> hasAssumedOutcome(build, dependency));
    }

    boolean hasAssumedOutcome(ModelBuild build, ChangeId dependency) {
        FinalState state = finalStates.get(dependency);
        return state != null
                && (state == FinalState.LANDED) == build.included().contains(dependency)
                && !build.overtaken().contains(dependency);
    }

    List<ChangeId> filterPending(Collection<ChangeId> ids) {
        return ids.stream().filter(id -> !finalStates.containsKey(id)).toList();
    }
}
