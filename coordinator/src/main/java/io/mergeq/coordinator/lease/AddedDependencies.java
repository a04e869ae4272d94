package io.mergeq.coordinator.lease;

import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.mainline.QueueMode;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state machine assumes that a target fails for the same causes on the mainline and in every change's tree. That is false
 * for a target that a pending change adds, or gives a dependency. This class corrects the requests and reports of such builds.
 */
final class AddedDependencies {
    private final QueueStore store;
    private final Map<BuildId, String> substitutesByCheck = new HashMap<>();

    /** The latest failed check of each substitute that has not passed since. */
    private final Map<String, Long> failedCheckIdsBySubstitute = new HashMap<>();

    AddedDependencies(QueueStore store) {
        this.store = store;
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFinished finished) {
            String substitute = substitutesByCheck.remove(finished.build().id());
            if (substitute != null && finished.report().result() == BuildResult.PASSED) {
                failedCheckIdsBySubstitute.remove(substitute);
            } else if (substitute != null && finished.report().result() != BuildResult.CANCELLED) {
                failedCheckIdsBySubstitute.put(substitute, finished.build().id().value());
            }
        }
    }

    /** Adds a target of the mainline to a check of only new targets, which would otherwise pass in an outage. */
    BuildRequest createRequest(Build slotHolder) {
        BuildRequest request = store.createBuildRequest(slotHolder);
        if (request.kind() != BuildKind.MAINLINE_CHECK || !hasRepository()) {
            return request;
        }
        String substitute = substitutesByCheck.computeIfAbsent(
                Objects.requireNonNullElse(slotHolder.getSpec().parent(), slotHolder.getId()),
                unused -> findSubstitute(request.targets()));
        return substitute == null
                ? request
                : request.withTargets(TargetSet.computeUnion(request.targets(), List.of(substitute)));
    }

    /** Returns {@code report} of {@code slotHolder} with the targets that the state machine may rely on. */
    BuildReport correctReport(Build slotHolder, BuildReport report) {
        QueueView queue = store.getView();
        BuildId parent = slotHolder.getSpec().parent();
        // The run of a job outlives its build if another job has decided the result.
        Build build = parent == null ? slotHolder : queue.getLedger().findChargedBuild(parent);
        if (build == null
                || build.getKind() == BuildKind.MAINLINE_CHECK
                || (report.result() != BuildResult.FAILED && report.result() != BuildResult.LOST)
                || !hasRepository()) {
            return report.withAddedDependencies(List.of());
        }
        List<AcceptedBranch> branches = Stream.concat(
                        Stream.of(build.getHead().getId()), build.getSpec().assumesLanded().listIds(queue).stream())
                .map(this::readBranch)
                .filter(branch -> branch.analysis().graphEdit().addsDependency())
                .toList();
        boolean storesDependencies =
                queue.getRulesVersion() >= RulesVersion.V4 && !report.equals(BuildReport.SESSION_END);
        return report.withFailedTargets(
                        mayHaveUnlistedCause(build, branches, report.failedTargets())
                                ? List.of()
                                : report.failedTargets())
                .withAddedDependencies(
                        storesDependencies
                                ? listAddedDependencies(build.getHead().getSpec(), branches)
                                : List.of());
    }

    /** The targets of a change omit what it reaches through a later change's edge, so it may fail a target that it does not list. */
    private boolean mayHaveUnlistedCause(Build build, List<AcceptedBranch> branches, List<String> failedTargets) {
        QueueView queue = store.getView();
        PendingChange head = build.getHead();
        List<String> extendedTargets = branches.stream()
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
    private @Nullable String findSubstitute(List<String> targets) {
        QueueView queue = store.getView();
        Set<String> existingTargets = new HashSet<>(targets);
        existingTargets.removeIf(GraphEdit::isIgnoredTarget);
        List<String> substitutes = new ArrayList<>();
        for (PendingChange change : queue.getPendingAndHeldChanges()) {
            GraphEdit edit = readBranch(change.getId()).analysis().graphEdit();
            if (!edit.newTargets().isEmpty() && existingTargets.removeAll(Set.copyOf(edit.newTargets()))) {
                substitutes.addAll(edit.substituteTargets());
            }
        }
        return substitutes.stream()
                .filter(target -> existingTargets.isEmpty())
                .min(Comparator.comparing(
                                (String target) -> queue.getAttribution().hasMainlineFaultOn(List.of(target)))
                        .thenComparing(target -> failedCheckIdsBySubstitute.getOrDefault(target, 0L)))
                .orElse(null);
    }

    private AcceptedBranch readBranch(ChangeId id) {
        return AcceptedBranch.fromSubmission(Objects.requireNonNull(store.findSubmission(id)));
    }

    private boolean hasRepository() {
        return store.getView().getMainline().getMode() == QueueMode.GIT;
    }
}
