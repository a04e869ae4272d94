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
 * @param nextStep absent from a shadow report, and from releases up to 0.5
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
        @Nullable Boolean lost,
        @Nullable NextStep nextStep) {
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

    public VerdictDetail withNextStep(NextStep step) {
        return createCopy(message, lost, step);
    }

    /** Returns a copy for a landing that the remote has lost. */
    public VerdictDetail withLoss(String remedy, NextStep step) {
        return createCopy(message + ", but the git remote has lost that commit; " + remedy, true, step);
    }

    private VerdictDetail createCopy(String newMessage, @Nullable Boolean isLost, NextStep step) {
        return new VerdictDetail(
                newMessage,
                build,
                mainlineIndex,
                commit,
                reason,
                target,
                conflictsWith,
                conflictCandidates,
                actor,
                isLost,
                step);
    }

    /** Returns {@code message}, followed by the changes that are involved in a conflict. */
    public String describeOutcome() {
        if (conflictsWith != null) {
            return message + " (probably conflicts with " + conflictsWith + ")";
        }
        return conflictCandidates == null
                ? message
                : message + " (it has a defect of its own, or conflicts with " + String.join(" or ", conflictCandidates)
                        + ")";
    }
}
