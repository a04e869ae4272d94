package io.mergeq.core.legacy;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueState;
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
record LegacyBaseline(BuildFailure failure, AttributionCheck check, boolean isRunning) {
    static Stream<LegacyBaseline> streamBaselines(
            QueueState state, BuildFailure failure, Collection<AttributionCheck> checks) {
        return Stream.concat(
                checks.stream()
                        .filter(failure::isCoveredBy)
                        .map(check -> new LegacyBaseline(failure, check, isRunning(state, check))),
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
    private static @Nullable LegacyBaseline findSplitBaseline(
            QueueState state, BuildFailure failure, Collection<AttributionCheck> checks) {
        List<String> targets = failure.getTargets();
        if (state.getRulesVersion() < RulesVersion.V4 || targets.size() == 1) {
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
                return new LegacyBaseline(failure, part, isRunning);
            }
            targets = remainingTargets;
        }
        return null;
    }

    private static boolean isRunning(QueueState state, AttributionCheck check) {
        return state.attribution.runningChecks.containsKey(check.build());
    }
}
