package io.mergeq.coordinator.reporting;

import io.mergeq.api.ChangeExplanation.Blocker;
import io.mergeq.api.ChangeExplanation.Node;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.planner.estimate.DependencySnapshot;
import io.mergeq.planner.estimate.LandEstimate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the blocking chain of a snapshot, and the part of the snapshot that is small enough to draw. */
final class ExplanationGraph {
    private static final int MAX_CHAIN_LENGTH = 12;
    private static final int MAX_NODES = 20;
    private static final int MAX_BRANCHES = 3;
    private static final int MAX_SHARED_TARGETS = 5;

    private final List<DependencySnapshot.Node> nodes;
    private final @Nullable LandEstimate estimate;
    /** The index of the explained change, followed by those of its blocking chain. */
    private final List<Integer> chain = new ArrayList<>();

    private final List<Integer> selected = new ArrayList<>();

    ExplanationGraph(DependencySnapshot snapshot, @Nullable LandEstimate estimate) {
        this.nodes = snapshot.nodes();
        this.estimate = estimate;
        chain.add(nodes.size() - 1);
        for (int position = 0; position < Math.min(chain.size(), MAX_CHAIN_LENGTH); position++) {
            sortDependencies(chain.get(position)).findFirst().ifPresent(chain::add);
        }
        selected.addAll(chain);
        for (int position = 0; position < selected.size(); position++) {
            selected.addAll(sortDependencies(selected.get(position))
                    .filter(index -> !selected.contains(index))
                    .limit(Math.min(MAX_BRANCHES, MAX_NODES - selected.size()))
                    .toList());
        }
    }

    List<Blocker> listBlockers() {
        List<Blocker> blockers = new ArrayList<>();
        for (int position = 1; position < chain.size(); position++) {
            ChangeSpec blocked = nodes.get(chain.get(position - 1)).spec();
            int index = chain.get(position);
            blockers.add(new Blocker(
                    createNode(index),
                    nodes.get(index).spec().getSharedTargets(blocked).stream()
                            .limit(MAX_SHARED_TARGETS)
                            .toList()));
        }
        return blockers;
    }

    List<Node> listNodes() {
        return selected.stream().sorted().map(this::createNode).toList();
    }

    /** Returns the dependencies of the node at {@code index}, from the last to resolve to the first. */
    private Stream<Integer> sortDependencies(int index) {
        Comparator<Integer> byResolveTime =
                Comparator.comparingLong(dependency -> Objects.requireNonNullElse(findResolveTimeMs(dependency), 0L));
        return nodes.get(index).dependencies().stream()
                .sorted(byResolveTime.thenComparing(Comparator.naturalOrder()).reversed());
    }

    private @Nullable Long findResolveTimeMs(int index) {
        return estimate == null ? null : estimate.resolveTimesMs().get(index);
    }

    private Node createNode(int index) {
        DependencySnapshot.Node node = nodes.get(index);
        return new Node(
                node.spec().id().value(),
                node.spec().title(),
                node.spec().author(),
                node.landProbability(),
                node.paths().stream().anyMatch(DependencySnapshot.PathBuild::passed),
                node.paths().stream().anyMatch(path -> !path.passed()),
                findResolveTimeMs(index),
                node.dependencies().stream()
                        .filter(selected::contains)
                        .map(dependency -> nodes.get(dependency).spec().id().value())
                        .toList());
    }
}
