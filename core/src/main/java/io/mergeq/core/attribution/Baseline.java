package io.mergeq.core.attribution;

import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A failure, and the last funded of the later checks that cover its targets together.
 *
 * @param isRunning whether one of those checks has not finished
 */
record Baseline(BuildFailure failure, AttributionCheck check, boolean isRunning) {
    static Stream<Baseline> streamBaselines(
            QueueState state, BuildFailure failure, Collection<AttributionCheck> checks) {
        return Stream.concat(
                checks.stream()
                        .filter(failure::isCoveredBy)
                        .map(check -> new Baseline(failure, check, isRunning(state, check))),
                Stream.ofNullable(findSplitBaseline(state, failure, checks)));
    }

    /** Returns whether the failure is a timeout, and no single check has built its targets. */
    boolean isSplitTimeout() {
        return failure.build().getRecord().isTimeout() && !failure.isCoveredBy(check);
    }

    boolean isUnsplitTimeout() {
        return failure.build().getRecord().isTimeout() && failure.isCoveredBy(check);
    }

    /** Returns the baseline of the earliest {@code checks} that cover {@code failure} together, although none does alone. */
    private static @Nullable Baseline findSplitBaseline(
            QueueState state, BuildFailure failure, Collection<AttributionCheck> checks) {
        List<String> targets = failure.getTargets();
        if (state.rulesVersion < RulesVersion.V4 || targets.size() == 1) {
            return null;
        }
        List<AttributionCheck> parts = checks.stream()
                .filter(check -> failure.precedesCheck(check) && !failure.isCoveredBy(check))
                .sorted(Comparator.comparingLong(check -> check.build().value()))
                .toList();
        boolean isRunning = false;
        for (AttributionCheck part : parts) {
            List<String> remainingTargets = part.listUncoveredTargets(targets);
            isRunning |= remainingTargets.size() < targets.size() && isRunning(state, part);
            if (remainingTargets.isEmpty()) {
                return new Baseline(failure, part, isRunning);
            }
            targets = remainingTargets;
        }
        return null;
    }

    private static boolean isRunning(QueueState state, AttributionCheck check) {
        return state.attribution.runningChecks.containsKey(check.build());
    }
}
