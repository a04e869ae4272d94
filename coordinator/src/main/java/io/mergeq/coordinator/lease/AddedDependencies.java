package io.mergeq.coordinator.lease;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.QueueView;
import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.mainline.QueueMode;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.targets.GraphEdit;
import io.mergeq.git.targets.Target;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The state machine assumes that a target fails for the same causes on the mainline and in every change's tree. That is false
 * for a target that a pending change adds, or gives a dependency. This class corrects the requests and reports of such builds.
 */
final class AddedDependencies {
    private final QueueStore store;
    private final Map<BuildId, ChangeSpec> runningChecks = new HashMap<>();

    /** The checks that have timed out on the targets of each undecided change that adds inputs. */
    private final Map<ChangeId, Integer> timeoutCounts = new HashMap<>();

    AddedDependencies(QueueStore store) {
        this.store = store;
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFunded funded
                && funded.build().kind() == BuildKind.MAINLINE_CHECK
                && hasRepository()) {
            Build check =
                    store.getView().getLedger().findChargedBuild(funded.build().id());
            if (check != null) {
                runningChecks.put(check.getId(), check.getHead().getSpec());
            }
        } else if (event instanceof QueueEvent.BuildFinished finished) {
            ChangeSpec check = runningChecks.remove(finished.build().id());
            if (check != null && finished.report().isTimeout()) {
                store.getView().getPendingAndHeldChanges().stream()
                        .map(PendingChange::getId)
                        .filter(id -> readBranch(id).analysis().graphEdit().newInputs().stream()
                                .anyMatch(target -> check.listsTarget(target.name())))
                        .forEach(id -> timeoutCounts.merge(id, 1, Integer::sum));
            }
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            timeoutCounts.remove(resolved.outcome().spec().id());
        }
    }

    /** Adds to a check the dependencies that its targets lack on the mainline. A check of a new target alone would run nothing. */
    BuildRequest createRequest(Build slotHolder) {
        BuildRequest request = store.createBuildRequest(slotHolder);
        if (request.kind() != BuildKind.MAINLINE_CHECK || !hasRepository() || isOnlyCheckOfPush(slotHolder)) {
            return request;
        }
        MutableGraph<String> graph = createPendingGraph();
        return request.withTargets(request.targets().stream()
                .flatMap(target -> findInputs(graph, target).stream())
                .distinct()
                .sorted()
                .toList());
    }

    /** Returns {@code report} of {@code slotHolder} with the failed targets that the state machine may rely on. */
    BuildReport correctReport(Build slotHolder, BuildReport report) {
        List<String> failedTargets = report.failedTargets();
        BuildId parent = slotHolder.getSpec().parent();
        // The run of a job outlives its build if another job has decided the result.
        Build build = parent == null ? slotHolder : store.getView().getLedger().findChargedBuild(parent);
        if (build == null || failedTargets.isEmpty() || !hasRepository()) {
            return report;
        }
        if (build.getKind() != BuildKind.MAINLINE_CHECK) {
            return mayHaveUnlistedCause(build, failedTargets) ? report.withFailedTargets(List.of()) : report;
        }
        MutableGraph<String> graph = createPendingGraph();
        Set<String> namedTargets = Set.copyOf(failedTargets);
        Stream<String> dependents = build.getHead().getSpec().targets().stream()
                .filter(target -> !Collections.disjoint(namedTargets, findInputs(graph, target)));
        return report.withFailedTargets(
                Stream.concat(failedTargets.stream(), dependents).distinct().toList());
    }

    /** The targets of a change omit what it reaches through a later change's edge, so it may fail a target that it does not list. */
    private boolean mayHaveUnlistedCause(Build build, List<String> failedTargets) {
        QueueView queue = store.getView();
        PendingChange head = build.getHead();
        List<String> extendedTargets = Stream.concat(
                        Stream.of(head.getId()), build.getSpec().assumesLanded().listIds(queue).stream())
                .map(this::readBranch)
                .filter(branch -> branch.analysis().graphEdit().addsDependency())
                .flatMap(branch -> failedTargets.stream().filter(branch.spec()::affectsTarget))
                .distinct()
                .toList();
        return !extendedTargets.isEmpty()
                && (build.getRecord().isContradicted()
                        || queue.getPendingAndHeldChanges().stream()
                                .filter(other -> PendingChange.ACCEPTANCE_ORDER.compare(other, head) < 0)
                                .map(PendingChange::getSpec)
                                .anyMatch(other ->
                                        !head.getSpec().getSharedTargets(other).isEmpty()
                                                && !extendedTargets.stream().allMatch(other::affectsTarget)));
    }

    /** Returns the edges that the undecided changes add. A new target without one gets an edge to an existing target. */
    private MutableGraph<String> createPendingGraph() {
        MutableGraph<String> graph =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        for (PendingChange change : store.getView().getPendingAndHeldChanges()) {
            GraphEdit edit = readBranch(change.getId()).analysis().graphEdit();
            for (Target target : edit.newInputs()) {
                (target.dependencies().isEmpty()
                                ? Stream.ofNullable(edit.substituteTarget())
                                : target.dependencies().stream())
                        .limit(getMaxEdgeCount(change))
                        .forEach(name -> graph.putEdge(target.name(), name));
            }
        }
        graph.removeNode(ChangeSpec.ALL_TARGETS);
        return graph;
    }

    /**
     * The planner cannot split what is added to a check, so the edges of a target drop to one after a timeout, and then to none.
     * If {@code change} has timed out too, a dependency that hangs may be the cause of both.
     */
    private int getMaxEdgeCount(PendingChange change) {
        int timeoutCount = timeoutCounts.getOrDefault(change.getId(), 0);
        if (timeoutCount == 0) {
            return Integer.MAX_VALUE;
        }
        return timeoutCount == 1 || change.getBuildRecords().stream().anyMatch(BuildRecord::isTimeout) ? 1 : 0;
    }

    /** Returns whether {@code slotHolder} checks a direct push, and cannot be the baseline of an earlier build on its targets. */
    private boolean isOnlyCheckOfPush(Build slotHolder) {
        QueueView queue = store.getView();
        BuildId id = Objects.requireNonNullElse(slotHolder.getSpec().parent(), slotHolder.getId());
        return queue.getAttribution().getRunningChecks().stream()
                .filter(check -> check.build().equals(id) && check.purpose() == AttributionCheck.Purpose.DIRECT_PUSH)
                .anyMatch(check -> queue.getPendingChanges().stream()
                        .filter(change -> TargetSet.intersectsSorted(
                                check.targets(), change.getSpec().targets()))
                        .flatMap(change -> change.getBuilds().stream())
                        .noneMatch(build -> id.isAfter(build.getId())
                                && build.getRecord().cancelReason() != CancelReason.INVALIDATED));
    }

    /** Returns {@code target} and those that it reaches in {@code graph}. */
    private static Set<String> findInputs(MutableGraph<String> graph, String target) {
        return graph.nodes().contains(target) ? Graphs.reachableNodes(graph, target) : Set.of(target);
    }

    private AcceptedBranch readBranch(ChangeId id) {
        return AcceptedBranch.fromSubmission(Objects.requireNonNull(store.findSubmission(id)));
    }

    private boolean hasRepository() {
        return store.getView().getMainline().getMode() == QueueMode.GIT;
    }
}
