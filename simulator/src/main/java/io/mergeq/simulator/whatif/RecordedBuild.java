package io.mergeq.simulator.whatif;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replay needs of one build.
 *
 * @param heldMs the time from its funding to its result, or else to the verdict
 * @param slotMs the sum of that time over its jobs
 * @param durationMs {@code heldMs} without the wait of its jobs for slots
 * @param failureDelayMs the time until it first reported a failure, at most {@code durationMs}
 * @param result null if it had not finished at the verdict, or if a change did not apply
 * @param hasTrueAssumptions whether every dependency had the outcome that the build assumed
 * @param members the members of a group, and otherwise empty
 */
public record RecordedBuild(
        long fundedAtMs,
        long heldMs,
        long slotMs,
        long durationMs,
        long failureDelayMs,
        @Nullable BuildResult result,
        boolean hasTrueAssumptions,
        boolean isInvalidated,
        boolean hasTestResults,
        List<String> failedTargets,
        int reusedTargetCount,
        List<String> members) {
    static RecordedBuild of(BuildRecord build, ChangeOutcome outcome) {
        BuildSpec spec = build.spec();
        long endMs = outcome.getEndMs(build);
        long durationMs = build.jobs().stream()
                .mapToLong(job -> job.computeSlotTimeMs(endMs))
                .max()
                .orElse(endMs - spec.fundedAtMs());
        return new RecordedBuild(
                spec.fundedAtMs(),
                endMs - spec.fundedAtMs(),
                outcome.computeSlotTimeMs(build),
                durationMs,
                build.result() == BuildResult.FAILED
                        ? Math.min(durationMs, build.getFailureDelayMs(test -> true))
                        : durationMs,
                build.isMergeFailure() ? null : build.result(),
                !build.isContradicted(),
                build.cancelReason() == CancelReason.INVALIDATED,
                !build.listFailedTests().isEmpty()
                        || !build.getTestResults().passedTargets().isEmpty(),
                build.failedTargets(),
                spec.listReusedTargets().size(),
                spec.members().stream().map(member -> member.change().value()).toList());
    }

    boolean hasPassed() {
        return result == BuildResult.PASSED;
    }

    boolean hasFailed() {
        return result == BuildResult.FAILED;
    }

    /** Returns whether it built all targets of one change. */
    boolean isPlain() {
        return members.size() <= 1 && reusedTargetCount == 0;
    }
}
