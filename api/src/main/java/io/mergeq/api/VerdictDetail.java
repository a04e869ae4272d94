package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a change reached its final state. Fields that do not apply to that state are absent.
 *
 * @param build the build that decided the outcome
 * @param mainlineIndex the number of changes that landed before this one
 * @param commit the change's commit on the mainline
 * @param conflictsWith the change that this one probably fails together with. It is an estimate
 * @param conflictCandidates up to 5 changes that this one may fail together with, most likely first
 * @param actor the principal that cancelled the change
 * @param lost is true if the change landed, but a rollback of the git remote has removed it
 */
public record VerdictDetail(
        String message,
        @Nullable String build,
        @Nullable Long mainlineIndex,
        @Nullable String commit,
        @Nullable Reason reason,
        @Nullable String target,
        @Nullable String conflictsWith,
        @Nullable List<String> conflictCandidates,
        @Nullable String actor,
        @Nullable Boolean lost) {
    /** Why a change failed. */
    public enum Reason {
        BUILD_FAILED,
        PARENT_NOT_LANDED,
        BUILDS_LOST,
        MERGE_CONFLICT,
        EMPTY_DIFF,
        PUSH_REJECTED,
        INVALID_TARGET_GRAPH,
        INVALID_JOB_FILE
    }

    /** Returns a copy for a landing that the remote has lost. {@code remedy} says what happens next. */
    public VerdictDetail withLoss(String remedy) {
        return new VerdictDetail(
                message + ", but the git remote has lost that commit; " + remedy,
                build,
                mainlineIndex,
                commit,
                reason,
                target,
                conflictsWith,
                conflictCandidates,
                actor,
                true);
    }

    /** Returns {@code message}, followed by the changes that are involved in a conflict. */
    public String describeOutcome() {
        if (conflictsWith != null) {
            return message + " (probably conflicts with " + conflictsWith + ")";
        }
        return conflictCandidates == null
                ? message
                : message + " (may conflict with " + String.join(", ", conflictCandidates) + ")";
    }
}
