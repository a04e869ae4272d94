package io.mergeq.planner.estimate;

import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.estimate.DependencySnapshot.Node;
import io.mergeq.planner.estimate.DependencySnapshot.PathBuild;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Builds one {@link DependencySnapshot} with a bounded breadth-first search and one pass over the queue. */
final class SnapshotBuilder {
    /** For each head. */
    static final int MAX_NODES = 400;

    private static final int MAX_HEAD_DEPENDENCIES = 200;
    private static final int MAX_DEPENDENCIES = 32;
    private static final int MAX_TOTAL_HEAD_DEPENDENCIES = 40_000;
    private static final int MAX_PATHS = 16;

    private final QueueView queue;
    private final Map<PendingChange, Selection> selections = new HashMap<>();
    private final IdentityHashMap<PendingChange, Integer> indexesByChange = new IdentityHashMap<>();
    private final List<Node> nodes = new ArrayList<>();

    /** The running builds of the queue, oldest first. It is empty until a failed change needs it. */
    private List<Build> runningBuilds = List.of();

    /** The latest dependencies of a change, which tend to resolve last. */
    private record Selection(List<PendingChange> dependencies, boolean truncated) {}

    SnapshotBuilder(QueueView queue) {
        this.queue = queue;
    }

    DependencySnapshot buildSnapshot(List<PendingChange> heads) {
        selectChanges(heads);
        SlotLedger ledger = queue.getLedger();
        int backlogCount = -ledger.getFreeSlotCount();
        for (PendingChange change : queue.getPendingChanges()) {
            if (nodes.size() == selections.size()) {
                break;
            }
            Selection selection = selections.get(change);
            if (selection != null) {
                indexesByChange.put(change, nodes.size());
                nodes.add(createNode(change, selection, Math.max(0, backlogCount)));
            }
            if (change.getRunningBuilds().isEmpty()
                    && VerdictRules.findEligiblePass(change) == null
                    && change.getGroups().stream().noneMatch(Build::isEligibleForLanding)) {
                backlogCount++;
            }
        }
        int slotCount = Math.min(ledger.getBudget(), ledger.getChargedBuilds().size() + ledger.getFreeSlotCount());
        Map<ChangeId, Integer> indexesById = new HashMap<>();
        indexesByChange.forEach((change, index) -> indexesById.put(change.getId(), index));
        return new DependencySnapshot(List.copyOf(nodes), Collections.unmodifiableMap(indexesById), slotCount);
    }

    private void selectChanges(List<PendingChange> heads) {
        Deque<List<PendingChange>> frontier = new ArrayDeque<>();
        for (PendingChange head : heads) {
            int limit = Math.min(MAX_HEAD_DEPENDENCIES, MAX_TOTAL_HEAD_DEPENDENCIES / heads.size());
            frontier.add(selectChange(head, Math.max(MAX_DEPENDENCIES, limit)));
        }
        while (!frontier.isEmpty()) {
            for (PendingChange dependency : frontier.remove()) {
                if (selections.size() == MAX_NODES * heads.size()) {
                    return;
                }
                if (!selections.containsKey(dependency)) {
                    frontier.add(selectChange(dependency, MAX_DEPENDENCIES));
                }
            }
        }
    }

    /** Selects {@code change}, and returns its latest {@code limit} dependencies. */
    private List<PendingChange> selectChange(PendingChange change, int limit) {
        List<PendingChange> nearest = change.listNearestDependencies(limit + 1);
        boolean truncated = nearest.size() > limit;
        List<PendingChange> dependencies = nearest.subList(truncated ? 1 : 0, nearest.size());
        selections.put(change, new Selection(dependencies, truncated));
        return dependencies;
    }

    private Node createNode(PendingChange change, Selection selection, int backlogCount) {
        List<PendingChange> dependencies = selection.dependencies();
        List<Build> builds = new ArrayList<>();
        Long durationMs = null;
        Long confirmationAtMs = null;
        boolean hasRequiredPasses = VerdictRules.findEligiblePass(change) != null;
        for (Build build : change.getConclusiveBuilds()) {
            long finishedAtMs =
                    Objects.requireNonNull(build.getRecord().completion()).finishedAtMs();
            if (build.getRecord().result() == BuildResult.PASSED) {
                if (!build.getSpec().skipsTargets()) {
                    durationMs = finishedAtMs - build.getSpec().fundedAtMs();
                }
                if (hasRequiredPasses) {
                    builds.add(build);
                }
            } else {
                confirmationAtMs = estimateConfirmationTimeMs(change, build, finishedAtMs);
            }
        }
        change.getGroups().stream()
                .filter(group -> group.getRecord().result() == BuildResult.PASSED)
                .forEach(builds::add);
        builds.addAll(change.listRunningBuildsAndGroups());
        List<PathBuild> paths = builds.stream()
                .filter(Build::isEligibleForLanding)
                .limit(MAX_PATHS)
                .map(build -> new PathBuild(
                        build.getSpec().fundedAtMs(),
                        build.getRecord().result() == BuildResult.PASSED,
                        getIndexes(dependencies.stream()
                                .filter(dependency -> !build.includesDependency(dependency)
                                        && !build.getMembers().contains(dependency)))))
                .toList();
        List<Integer> dependencyIndexes = getIndexes(dependencies.stream());
        boolean truncated = selection.truncated()
                || dependencyIndexes.size() < dependencies.size()
                || dependencyIndexes.stream().anyMatch(index -> nodes.get(index).truncated());
        return new Node(
                change.getSpec(), dependencyIndexes, paths, backlogCount, durationMs, confirmationAtMs, truncated);
    }

    /**
     * While {@code change} is being built again, the oldest running build with it, which may be a dependent's, takes as long to fail as
     * {@code failedBuild} did. Without a running build of its own, the planner needs no further failure.
     */
    private long estimateConfirmationTimeMs(PendingChange change, Build failedBuild, long failedAtMs) {
        if (change.getRunningBuilds().isEmpty()) {
            return failedAtMs;
        }
        if (runningBuilds.isEmpty()) {
            runningBuilds = queue.getPendingChanges().stream()
                    .flatMap(head -> head.getRunningBuilds().stream())
                    .sorted(Comparator.comparingLong(build -> build.getSpec().fundedAtMs()))
                    .toList();
        }
        Build oldest = runningBuilds.stream()
                .filter(build -> build.getHead() == change || build.includesDependency(change))
                .findFirst()
                .orElseThrow();
        return oldest.getSpec().fundedAtMs() + failedBuild.getRecord().getDurationMs();
    }

    private List<Integer> getIndexes(Stream<PendingChange> changes) {
        return changes.map(indexesByChange::get).filter(Objects::nonNull).toList();
    }
}
