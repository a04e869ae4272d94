package io.mergeq.coordinator.lease;

import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.StopReason;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.targets.GraphEdit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state machine assumes that a target fails for the same causes on the mainline and in every change's tree. That is false
 * for a target that a pending change adds, or gives a dependency. This class corrects the requests and reports of such builds.
 */
final class AddedDependencies implements RunInputs {
    private final QueueStore store;
    private final JobRepairPolicy jobRepairs = new JobRepairPolicy();
    private final Map<BuildId, Substitute> substitutesByCheck = new HashMap<>();

    /** The latest failed check of each substitute that has not passed since. */
    private final Map<Substitute, Long> failedCheckIdsBySubstitute = new HashMap<>();

    private record Substitute(QueueName queue, String target) {}

    AddedDependencies(QueueStore store) {
        this.store = store;
    }

    void observeEvent(QueueEvent event) {
        jobRepairs.observeEvent(event);
        if (event instanceof QueueEvent.BuildFinished finished) {
            Substitute substitute = substitutesByCheck.remove(finished.build().id());
            if (substitute != null && finished.report().result() == BuildResult.PASSED) {
                failedCheckIdsBySubstitute.remove(substitute);
            } else if (substitute != null && finished.report().result() != BuildResult.CANCELLED) {
                failedCheckIdsBySubstitute.put(substitute, finished.build().id().value());
            }
        }
    }

    /** Adds a target of the mainline to a check of only new targets, which would otherwise pass in an outage. */
    @Override
    public BuildRequest createRequest(Run run) {
        QueueView queue = getQueue(run);
        BuildRequest request = store.createBuildRequest(run);
        if (!hasRepository(queue)) {
            return request;
        } else if (request.kind() != BuildKind.MAINLINE_CHECK) {
            List<String> targets = MachineChecks.listCheckTargets(queue, run.getSpec());
            return jobRepairs.restrictRequest(
                    queue,
                    run.getSpec(),
                    targets.isEmpty()
                            ? request
                            : request.withCheckTargets(addSubstitute(targets, findSubstitute(queue, targets))));
        }
        Substitute substitute = substitutesByCheck.computeIfAbsent(
                run.getSpec().build(), unused -> findSubstitute(queue, request.targets()));
        return request.withTargets(addSubstitute(request.targets(), substitute));
    }

    private static List<String> addSubstitute(List<String> targets, @Nullable Substitute substitute) {
        return substitute == null ? targets : TargetSet.computeUnion(targets, List.of(substitute.target()));
    }

    @Override
    public BuildReport correctReport(Run run, BuildReport report) {
        QueueView queue = getQueue(run);

        // The run of a job outlives its build if another job has decided the result.
        Build build = run.findBuild();
        boolean hasFailed = report.result() == BuildResult.FAILED || report.result() == BuildResult.LOST;
        if (build == null
                || build.getKind() == BuildKind.MAINLINE_CHECK
                || (!hasFailed && report.testResults().passedTargets().isEmpty())
                || !hasRepository(queue)) {
            return report.withAddedDependencies(List.of());
        }
        TreeEdges edges = TreeEdges.findEdges(build.getSpec(), queue, store.getSubmissionView(queue.getName()));
        List<AcceptedBranch> branches = edges.branches();
        boolean storesDependencies = hasFailed && report.stopReason() != StopReason.SESSION_END;
        return edges.removeAffectedPasses(report)
                .withFailedTargets(
                        mayHaveUnlistedCause(queue, build, branches, report.failedTargets())
                                ? List.of()
                                : report.failedTargets())
                .withAddedDependencies(
                        storesDependencies
                                ? listAddedDependencies(build.getHead().getSpec(), branches)
                                : List.of());
    }

    /** The targets of a change omit what it reaches through a later change's edge, so it may fail a target that it does not list. */
    private boolean mayHaveUnlistedCause(
            QueueView queue, Build build, List<AcceptedBranch> branches, List<String> failedTargets) {
        PendingChange head = build.getHead();
        List<String> extendedTargets = branches.stream()
                .flatMap(branch -> failedTargets.stream().filter(branch.spec()::affectsTarget))
                .distinct()
                .toList();
        return !extendedTargets.isEmpty()
                && (build.isGroup()
                        || build.getRecord().isContradicted()
                        || queue.getPendingAndHeldChanges().stream()
                                .filter(other -> PendingChange.ACCEPTANCE_ORDER.compare(other, head) < 0)
                                .map(PendingChange::getSpec)
                                .anyMatch(other ->
                                        !head.getSpec().getSharedTargets(other).isEmpty()
                                                && !extendedTargets.stream().allMatch(other::affectsTarget)));
    }

    /** Starts from every target of {@code head}, because a failed one may reach a new edge through edges of the mainline. */
    private static List<String> listAddedDependencies(ChangeSpec head, List<AcceptedBranch> branches) {
        MutableGraph<String> graph =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        branches.stream()
                .flatMap(branch -> branch.analysis().graphEdit().newInputs().stream())
                .forEach(target -> target.dependencies().forEach(name -> graph.putEdge(target.name(), name)));
        graph.removeNode(ChangeSpec.ALL_TARGETS);
        List<String> directDependencies = graph.nodes().stream()
                .filter(head::affectsTarget)
                .flatMap(target -> graph.successors(target).stream())
                .toList();
        return Streams.stream(Traverser.forGraph(graph).breadthFirst(directDependencies))
                .sorted()
                .toList();
    }

    /** Returns null if the mainline has one of {@code targets}. Avoids a substitute that may be broken, which is unrelated to them. */
    private @Nullable Substitute findSubstitute(QueueView queue, List<String> targets) {
        Set<String> existingTargets = new HashSet<>(targets);
        existingTargets.removeIf(GraphEdit::isIgnoredTarget);
        List<String> substitutes = new ArrayList<>();
        for (PendingChange change : queue.getPendingAndHeldChanges()) {
            GraphEdit edit = readBranch(queue, change.getId()).analysis().graphEdit();
            if (!edit.newTargets().isEmpty() && existingTargets.removeAll(Set.copyOf(edit.newTargets()))) {
                substitutes.addAll(edit.substituteTargets());
            }
        }
        return substitutes.stream()
                .filter(target -> existingTargets.isEmpty())
                .map(target -> new Substitute(queue.getName(), target))
                .min(Comparator.comparing((Substitute substitute) ->
                                queue.getAttribution().hasMainlineFaultOn(List.of(substitute.target())))
                        .thenComparing(substitute -> failedCheckIdsBySubstitute.getOrDefault(substitute, 0L)))
                .orElse(null);
    }

    private AcceptedBranch readBranch(QueueView queue, ChangeId id) {
        return AcceptedBranch.fromSubmission(
                Objects.requireNonNull(store.getSubmissionView(queue.getName()).findSubmission(id)));
    }

    private QueueView getQueue(Run run) {
        return Objects.requireNonNull(
                store.getView().getCluster().findQueue(run.getLedger().getQueue()));
    }

    private static boolean hasRepository(QueueView queue) {
        return queue.getMainline().getMode() == QueueMode.GIT;
    }
}
