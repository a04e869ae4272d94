package io.mergeq.planner.estimate;

import io.mergeq.core.BuildCompletion;
import io.mergeq.core.BuildKind;
import io.mergeq.core.BuildRecord;
import io.mergeq.core.BuildResult;
import io.mergeq.core.CancelReason;
import io.mergeq.core.ChangeOutcome;
import io.mergeq.core.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the estimator learns from one final change. Its size does not depend on the change.
 *
 * @param durationMs the duration of its first passed build
 * @param fundingDelayMs the time from its acceptance to its first build that could land it
 * @param confirmationDelayMs the time from its first failed build to its rejection
 * @param flakeCount the size of {@link #findFlakes}
 */
public record OutcomeSample(
        boolean landed,
        int targetCount,
        @Nullable Long durationMs,
        @Nullable Long fundingDelayMs,
        @Nullable Long confirmationDelayMs,
        int flakeCount) {
    public static OutcomeSample of(ChangeOutcome outcome) {
        Long durationMs = null;
        Long fundingDelayMs = null;
        Long confirmationDelayMs = null;
        for (BuildRecord build : outcome.builds()) {
            if (fundingDelayMs == null && build.spec().kind() != BuildKind.PROBE) {
                fundingDelayMs = build.spec().fundedAtMs() - outcome.acceptedAtMs();
            }
            BuildCompletion completion = build.completion();
            if (completion == null) {
                continue;
            }
            if (durationMs == null && build.result() == BuildResult.PASSED) {
                durationMs = completion.finishedAtMs() - build.spec().fundedAtMs();
            }
            if (confirmationDelayMs == null
                    && build.result() == BuildResult.FAILED
                    && outcome.verdict() instanceof Verdict.Failed) {
                confirmationDelayMs = outcome.resolvedAtMs() - completion.finishedAtMs();
            }
        }
        return new OutcomeSample(
                outcome.isLanded(),
                outcome.spec().targets().size(),
                durationMs,
                fundingDelayMs,
                confirmationDelayMs,
                findFlakes(outcome).size());
    }

    /** Returns the builds that failed although their assumptions held and their head landed. */
    public static List<BuildRecord> findFlakes(ChangeOutcome outcome) {
        return outcome.builds().stream()
                .filter(build -> outcome.isLanded() && build.result() == BuildResult.FAILED)
                .filter(build -> !build.isContradicted()
                        && !build.isMergeFailure()
                        && build.cancelReason() != CancelReason.INVALIDATED)
                .toList();
    }
}
