package io.mergeq.coordinator.reporting;

import com.google.common.collect.Comparators;
import io.mergeq.api.ChangeExplanation.Blocker;
import io.mergeq.api.ChangeExplanation.Estimate;
import io.mergeq.api.ChangeExplanation.Node;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.planner.estimate.DependencySnapshot;
import io.mergeq.planner.estimate.LandEstimate;
import io.mergeq.planner.estimate.LandEstimator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One change's part of a {@link Forecast}: its estimate, its blocking chain, and a graph that is small enough to draw. */
final class ChangeForecast {
    private static final int MAX_CHAIN_LENGTH = 12;
    private static final int MAX_NODES = 20;
    private static final int MAX_BRANCHES = 3;
    private static final int MAX_SHARED_TARGETS = 5;

    private final Forecast forecast;
    private final int headIndex;
    /** The index of the explained change, followed by those of its blocking chain. */
    private final List<Integer> chain = new ArrayList<>();

    private final List<Integer> selected = new ArrayList<>();
    private final BitSet selectedSet = new BitSet();

    ChangeForecast(Forecast forecast, int headIndex) {
        this.forecast = forecast;
        this.headIndex = headIndex;
        Comparator<Integer> resolveOrder =
                Comparator.comparingLong(this::getResolveTimeMs).thenComparing(Comparator.naturalOrder());
        chain.add(headIndex);
        for (int position = 0; position < Math.min(chain.size(), MAX_CHAIN_LENGTH); position++) {
            streamDependencies(chain.get(position)).max(resolveOrder).ifPresent(chain::add);
        }
        chain.forEach(this::selectNode);
        for (int position = 0; position < selected.size() && selected.size() < MAX_NODES; position++) {
            streamDependencies(selected.get(position))
                    .filter(index -> !selectedSet.get(index))
                    .collect(Comparators.greatest(Math.min(MAX_BRANCHES, MAX_NODES - selected.size()), resolveOrder))
                    .forEach(this::selectNode);
        }
    }

    double getLandProbability() {
        return forecast.getLandProbability(headIndex);
    }

    boolean isParentUnlikelyToLand() {
        return Optional.ofNullable(getSpec(headIndex).parent())
                .flatMap(forecast::findIndex)
                .filter(index -> !LandEstimator.isLikely(forecast.getLandProbability(index)))
                .isPresent();
    }

    @Nullable
    Estimate findEstimate() {
        LandEstimate estimate = forecast.findEstimate(headIndex);
        return estimate == null
                ? null
                : new Estimate(
                        estimate.medianAtMs(),
                        estimate.p10AtMs(),
                        estimate.p90AtMs(),
                        forecast.getNode(headIndex).truncated());
    }

    List<Blocker> listBlockers(boolean withTimes) {
        List<Blocker> blockers = new ArrayList<>();
        for (int position = 1; position < chain.size(); position++) {
            int index = chain.get(position);
            List<String> sharedTargets = getSpec(index).getSharedTargets(getSpec(chain.get(position - 1)));
            blockers.add(new Blocker(
                    createNode(index, withTimes),
                    sharedTargets.stream().limit(MAX_SHARED_TARGETS).toList()));
        }
        return blockers;
    }

    List<Node> listNodes(boolean withTimes) {
        return selectedSet.stream()
                .mapToObj(index -> createNode(index, withTimes))
                .toList();
    }

    private void selectNode(int index) {
        selected.add(index);
        selectedSet.set(index);
    }

    private ChangeSpec getSpec(int index) {
        return forecast.getNode(index).spec();
    }

    private Stream<Integer> streamDependencies(int index) {
        return forecast.getNode(index).dependencies().stream();
    }

    private long getResolveTimeMs(int index) {
        LandEstimate estimate = forecast.findEstimate(index);
        return estimate == null ? 0 : estimate.resolveAtMs();
    }

    private Node createNode(int index, boolean withTimes) {
        DependencySnapshot.Node node = forecast.getNode(index);
        return new Node(
                node.spec().id().value(),
                node.spec().title(),
                node.spec().author(),
                forecast.getLandProbability(index),
                node.paths().stream().anyMatch(DependencySnapshot.PathBuild::passed),
                node.paths().stream().anyMatch(path -> !path.passed()),
                withTimes ? forecast.findVerdictTimeMs(index) : null,
                streamDependencies(index)
                        .filter(selectedSet::get)
                        .map(dependency -> getSpec(dependency).id().value())
                        .toList());
    }
}
