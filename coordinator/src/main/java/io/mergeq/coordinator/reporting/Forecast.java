package io.mergeq.coordinator.reporting;

import io.mergeq.core.model.ChangeId;
import io.mergeq.planner.estimate.DependencySnapshot;
import io.mergeq.planner.estimate.LandEstimate;
import io.mergeq.planner.estimate.LandEstimator;
import io.mergeq.planner.estimate.TimingModel;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The land probabilities and estimated times of the nodes of one snapshot, by their indexes. */
final class Forecast {
    private final DependencySnapshot snapshot;
    private final double[] landProbabilities;
    private final List<LandEstimate> estimates;
    private final long nowMs;

    Forecast(DependencySnapshot snapshot, double[] landProbabilities, TimingModel model, long nowMs) {
        this.snapshot = snapshot;
        this.nowMs = nowMs;
        this.landProbabilities = landProbabilities;
        this.estimates = LandEstimator.estimateLandTimes(snapshot, landProbabilities, model, nowMs);
    }

    Optional<ChangeForecast> findChange(ChangeId id) {
        return findIndex(id).map(index -> new ChangeForecast(this, index));
    }

    Optional<Integer> findIndex(ChangeId id) {
        return Optional.ofNullable(snapshot.indexesById().get(id));
    }

    DependencySnapshot.Node getNode(int index) {
        return snapshot.nodes().get(index);
    }

    double getLandProbability(int index) {
        return landProbabilities[index];
    }

    @Nullable
    LandEstimate findEstimate(int index) {
        return estimates.isEmpty() ? null : estimates.get(index);
    }

    /** Returns null if the verdict seems due, because it then waits for a check of the mainline or a push, which have no estimate. */
    @Nullable
    Long findVerdictTimeMs(int index) {
        LandEstimate estimate = findEstimate(index);
        return estimate == null || estimate.resolveAtMs() <= nowMs ? null : estimate.resolveAtMs();
    }

    @Nullable
    Long findLastVerdictTimeMs(List<ChangeId> ids) {
        return ids.stream()
                .flatMap(id -> findIndex(id).map(this::findVerdictTimeMs).stream())
                .max(Long::compare)
                .orElse(null);
    }
}
