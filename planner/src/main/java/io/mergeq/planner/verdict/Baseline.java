package io.mergeq.planner.verdict;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * A failure, and later checks of the mainline that cover its targets together.
 *
 * @param checks in funding order
 */
record Baseline(BuildFailure failure, List<AttributionCheck> checks) {
    /** Returns a baseline for each of {@code candidates} that covers {@code failure} alone, in funding order, and then one of the earliest parts. */
    static List<Baseline> listBaselines(BuildFailure failure, Collection<AttributionCheck> candidates) {
        List<Baseline> baselines = new ArrayList<>();
        List<AttributionCheck> parts = new ArrayList<>();
        List<String> uncoveredTargets = failure.getTargets();
        List<AttributionCheck> laterChecks = candidates.stream()
                .filter(failure::precedesCheck)
                .sorted(Comparator.comparingLong(check -> check.build().value()))
                .toList();
        for (AttributionCheck check : laterChecks) {
            if (failure.isCoveredBy(check)) {
                baselines.add(new Baseline(failure, List.of(check)));
            } else if (uncoveredTargets.stream().anyMatch(check::coversTarget)) {
                parts.add(check);
                uncoveredTargets = check.listUncoveredTargets(uncoveredTargets);
            }
        }
        if (uncoveredTargets.isEmpty()) {
            baselines.add(new Baseline(failure, parts));
        }
        return baselines;
    }

    AttributionCheck getLastCheck() {
        return checks.get(checks.size() - 1);
    }

    List<BuildId> listCheckIds() {
        return checks.stream().map(AttributionCheck::build).toList();
    }

    boolean coversTarget(String target) {
        return checks.stream().anyMatch(check -> check.coversTarget(target));
    }

    boolean precedesBuild(Build build) {
        return build.getId().isAfter(getLastCheck().build());
    }

    boolean isRunning(AttributionView attribution) {
        return attribution.getRunningChecks().stream().anyMatch(checks::contains);
    }

    boolean isTimeout() {
        return failure.build().getRecord().isTimeout();
    }

    /** Returns whether the failure is a timeout, and no single check has built its targets. */
    boolean isSplitTimeout() {
        return isTimeout() && checks.size() > 1;
    }
}
