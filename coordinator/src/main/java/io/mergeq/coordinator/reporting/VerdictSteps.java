package io.mergeq.coordinator.reporting;

import static io.mergeq.api.NextStep.Actor.AUTHOR;
import static io.mergeq.api.NextStep.Actor.NOBODY;

import io.mergeq.api.NextStep;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.Verdict;

/** Says what follows a verdict. The texts contain no user's text and no markup, so a pull request's comment can quote them. */
public final class VerdictSteps {
    private VerdictSteps() {}

    public static NextStep getNextStep(ChangeOutcome outcome) {
        if (outcome.verdict() instanceof Verdict.Failed failed) {
            return getStepAfterFailure(outcome, failed);
        } else if (outcome.verdict() instanceof Verdict.Cancelled cancelled) {
            return NOBODY.createStep(
                    cancelled.supersededBy() == null
                            ? "It does not land unless it is queued again."
                            : "The newer change of its branch replaces it.");
        }
        return NOBODY.createStep("");
    }

    private static NextStep getStepAfterFailure(ChangeOutcome outcome, Verdict.Failed failed) {
        return switch (failed.reason()) {
            case BUILD_FAILED ->
                AUTHOR.createStep(describeRepair(failed))
                        .withDetails(
                                namesFailedTest(outcome, failed)
                                        ? "If the failed test is only flaky, an administrator can quarantine it first."
                                        : "");
            case PARENT_NOT_LANDED ->
                AUTHOR.createStep(
                        "Queue it again on top of its repaired parent, or rebase it onto the mainline without that parent.");
            case BUILDS_LOST ->
                AUTHOR.createStep(
                        "Check whether it crashes the build or exhausts a worker's memory or disk, fix that, and queue it again.");
            case MERGE_CONFLICT ->
                AUTHOR.createStep("Rebase it onto the mainline, resolve the conflict, and queue it again.");
            case EMPTY_DIFF ->
                NOBODY.createStep(
                        "Its edits are on the mainline or in another change. If you expected further edits, check the branch and queue it again.");
            case PUSH_REJECTED ->
                AUTHOR.createStep(
                        "Fix the cause of the refusal, such as a rule of the repository, and queue it again.");
            case INVALID_TARGET_GRAPH -> AUTHOR.createStep("Fix its definition of the targets, and queue it again.");
            case INVALID_JOB_FILE -> AUTHOR.createStep("Fix its file of required jobs, and queue it again.");
        };
    }

    private static String describeRepair(Verdict.Failed failed) {
        if (failed.conflictsWith() != null) {
            return "It probably fails only together with that change, which has landed."
                    + " Rebase it onto the mainline, fix the failure, and queue it again.";
        }
        return failed.conflictCandidates().isEmpty()
                ? "Fix the failure of that build, and queue it again. The build ran on top of the mainline, so rebase first if it does not reproduce."
                : "Look for a defect in the change itself first. If it passes on its own base, rebase it onto the"
                        + " mainline to reproduce the conflict. Then fix the failure, and queue it again.";
    }

    private static boolean namesFailedTest(ChangeOutcome outcome, Verdict.Failed failed) {
        return outcome.builds().stream()
                .filter(build -> build.spec().id().equals(failed.build()))
                .flatMap(build -> build.listFailedTests().stream())
                .anyMatch(test -> !test.name().isEmpty());
    }
}
