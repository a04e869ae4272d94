package io.mergeq.core.state;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildState;
import java.util.EnumMap;
import java.util.Map;

/** The number of runs that hold slots, by kind and state. */
final class RunCounts {
    private final Map<BuildKind, Integer> runningCounts = new EnumMap<>(BuildKind.class);
    private final Map<BuildKind, Integer> cancellingCounts = new EnumMap<>(BuildKind.class);
    private int totalCount;

    /** Adds {@code delta} to the count of the current kind and state of {@code run}. */
    void addRun(Run run, int delta) {
        BuildState state = run.getRecord().cancelReason() == null ? BuildState.RUNNING : BuildState.CANCELLING;
        getCounts(state).merge(run.getSpec().kind(), delta, Integer::sum);
        totalCount += delta;
    }

    int countRuns(BuildKind kind, BuildState state) {
        return getCounts(state).getOrDefault(kind, 0);
    }

    int countRuns(BuildState state) {
        return getCounts(state).values().stream().mapToInt(Integer::intValue).sum();
    }

    int getTotalCount() {
        return totalCount;
    }

    private Map<BuildKind, Integer> getCounts(BuildState state) {
        return switch (state) {
            case RUNNING -> runningCounts;
            case CANCELLING -> cancellingCounts;
            case FINISHED -> Map.of();
        };
    }
}
