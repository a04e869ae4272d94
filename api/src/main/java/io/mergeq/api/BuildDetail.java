package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One build of a change. {@code result} and {@code finishedAtMs} are absent while it holds its slot.
 *
 * @param failedTests the first 32, also of a running or passed build; absent if there are none
 * @param hintedChanges the changes that modified the files which the errors name, the most probable cause first; absent
 *     if there are none
 * @param jobs absent unless the build consists of required jobs
 * @param members the changes that a group tests, including this one; absent for a build of this change alone
 * @param reusedPasses absent unless the build skips targets
 */
public record BuildDetail(
        String id,
        Kind kind,
        State state,
        int assumesLandedCount,
        List<String> assumesLanded,
        int assumesNotLandedCount,
        List<String> assumesNotLanded,
        String worker,
        @Nullable String jobUrl,
        long fundedAtMs,
        @Nullable Long finishedAtMs,
        @Nullable Result result,
        List<String> failedTargets,
        @Nullable List<FailedTestDetail> failedTests,
        @Nullable List<String> hintedChanges,
        @Nullable Cancellation cancelReason,
        @Nullable List<JobDetail> jobs,
        @Nullable List<String> members,
        @Nullable List<ReusedPass> reusedPasses) {
    /** The purpose of a build. */
    public enum Kind {
        SPECULATIVE,
        HEDGE,
        PROBE,
        MAINLINE_CHECK
    }

    /** A build holds a slot until it is finished. */
    public enum State {
        RUNNING,
        CANCELLING,
        FINISHED
    }

    /** How a build ended. */
    public enum Result {
        PASSED,
        FAILED,
        CANCELLED,
        LOST
    }

    /** Why a build was asked to stop. */
    public enum Cancellation {
        REFUTED,
        HEAD_RESOLVED,
        PREEMPTED,
        SESSION_SUSPECTED,
        INVALIDATED,
        OTHER_JOB_FAILED
    }
}
