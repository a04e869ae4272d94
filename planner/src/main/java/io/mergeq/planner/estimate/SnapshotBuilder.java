package io.mergeq.planner.estimate;

import io.mergeq.core.Build;
import io.mergeq.core.PendingChange;
import io.mergeq.core.QueueView;
import io.mergeq.core.SlotLedger;
import io.mergeq.core.VerdictRules;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.planner.Planner;
import io.mergeq.planner.estimate.DependencySnapshot.Node;
import io.mergeq.planner.estimate.DependencySnapshot.PathBuild;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Builds one {@link DependencySnapshot} with a bounded breadth-first search and one pass over the queue. */
final class SnapshotBuilder {
    static final int MAX_NODES = 400;
    private static final int MAX_HEAD_DEPENDENCIES = 200;
    private static final int MAX_DEPENDENCIES = 32;
    private static final int MAX_PATHS = 16;

    private final QueueView queue;
    private final Planner planner;
    private final Map<PendingChange, List<PendingChange>> selectedDependencies = new HashMap<>();
    private final Map<PendingChange, Integer> indexes = new HashMap<>();
    private boolean truncated;

    SnapshotBuilder(QueueView queue, Planner planner) {
        this.queue = queue;
        this.planner = planner;
    }

    DependencySnapshot buildSnapshot(PendingChange head) {
        selectChanges(head);
        SlotLedger ledger = queue.getLedger();
        List<Node> nodes = new ArrayList<>();
        int backlogCount = -ledger.getFreeSlotCount();
        for (PendingChange change : queue.getPendingChanges()) {
            boolean selected = selectedDependencies.containsKey(change);
            if (selected) {
                indexes.put(change, nodes.size());
                nodes.add(createNode(change, Math.max(0, backlogCount)));
            }
            if (change == head) {
                break;
            }
            // An urgent change and its dependencies are funded before the others.
            if ((selected || !head.isUrgent())
                    && change.getRunningBuilds().isEmpty()
                    && VerdictRules.findEligiblePass(change) == null) {
                backlogCount++;
            }
        }
        int slotCount = Math.min(ledger.getBudget(), ledger.getChargedBuilds().size() + ledger.getFreeSlotCount());
        return new DependencySnapshot(List.copyOf(nodes), slotCount, truncated);
    }

    private void selectChanges(PendingChange head) {
        Deque<List<PendingChange>> frontier = new ArrayDeque<>();
        frontier.add(selectChange(head, MAX_HEAD_DEPENDENCIES));
        while (!frontier.isEmpty()) {
            for (PendingChange dependency : frontier.remove()) {
                if (selectedDependencies.containsKey(dependency)) {
                    continue;
                }
                if (selectedDependencies.size() == MAX_NODES) {
                    truncated = true;
                    return;
                }
                frontier.add(selectChange(dependency, MAX_DEPENDENCIES));
            }
        }
    }

    /** Selects {@code change}, and returns its latest {@code limit} dependencies, which tend to resolve last. */
    private List<PendingChange> selectChange(PendingChange change, int limit) {
        List<PendingChange> dependencies = change.getDependencies();
        truncated |= dependencies.size() > limit;
        List<PendingChange> latest =
                dependencies.subList(Math.max(0, dependencies.size() - limit), dependencies.size());
        selectedDependencies.put(change, latest);
        return latest;
    }

    private Node createNode(PendingChange change, int backlogCount) {
        List<PendingChange> dependencies = Objects.requireNonNull(selectedDependencies.get(change)).stream()
                .filter(indexes::containsKey)
                .toList();
        List<Build> builds = new ArrayList<>();
        Long durationMs = null;
        boolean hasFailedBuild = false;
        for (Build build : change.getConclusiveBuilds()) {
            long finishedAtMs =
                    Objects.requireNonNull(build.getRecord().completion()).finishedAtMs();
            if (build.getRecord().result() == BuildResult.PASSED) {
                durationMs = finishedAtMs - build.getSpec().fundedAtMs();
                builds.add(build);
            } else {
                hasFailedBuild = true;
            }
        }
        builds.addAll(change.getRunningBuilds());
        List<PathBuild> paths = builds.stream()
                .filter(Build::isEligibleForLanding)
                .limit(MAX_PATHS)
                .map(build -> new PathBuild(
                        build.getSpec().fundedAtMs(),
                        build.getRecord().result() == BuildResult.PASSED,
                        getIndexes(dependencies.stream().filter(dependency -> !build.includesDependency(dependency)))))
                .toList();
        return new Node(
                change.getSpec(),
                planner.getLandProbability(change),
                getIndexes(dependencies.stream()),
                paths,
                backlogCount,
                durationMs,
                hasFailedBuild);
    }

    private List<Integer> getIndexes(Stream<PendingChange> changes) {
        return changes.map(change -> Objects.requireNonNull(indexes.get(change)))
                .toList();
    }
}
