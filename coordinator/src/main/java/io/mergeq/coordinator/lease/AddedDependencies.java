package io.mergeq.coordinator.lease;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.QueueView;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.mainline.QueueMode;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.targets.GraphEdit;
import io.mergeq.git.targets.Target;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The state machine assumes that a target fails for the same causes on the mainline and in every change's tree. That is false
 * for a target that a pending change adds, or gives a dependency. This class corrects the requests and reports of such builds.
 */
final class AddedDependencies {
    private final QueueStore store;

    AddedDependencies(QueueStore store) {
        this.store = store;
    }

    /** Adds to a check the dependencies that its targets lack on the mainline. A check of a new target alone would run nothing. */
    BuildRequest extendCheck(BuildRequest request) {
        if (request.kind() != BuildKind.MAINLINE_CHECK || !hasRepository()) {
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
                        .forEach(name -> graph.putEdge(target.name(), name));
            }
        }
        graph.removeNode(ChangeSpec.ALL_TARGETS);
        return graph;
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
