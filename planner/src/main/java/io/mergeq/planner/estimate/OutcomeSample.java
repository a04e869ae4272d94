package io.mergeq.planner.estimate;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeOutcome;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the estimator learns from one final change. Its size does not depend on the change.
 *
 * @param durationMs the duration of its first passed build that skipped no target
 * @param flakeCount the size of {@link #findFlakes}
 */
public record OutcomeSample(
        boolean landed, int targetCount, @Nullable Long durationMs, int flakeCount) {

    public static OutcomeSample of(ChangeOutcome outcome) {
        Long durationMs = outcome.builds().stream()
                .filter(build ->
                        build.result() == BuildResult.PASSED && !build.spec().skipsTargets())
                .findFirst()
                .map(build -> Objects.requireNonNull(build.completion()).finishedAtMs()
                        - build.spec().fundedAtMs())
                .orElse(null);
        return new OutcomeSample(
                outcome.isLanded(),
                outcome.spec().targets().size(),
                durationMs,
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
