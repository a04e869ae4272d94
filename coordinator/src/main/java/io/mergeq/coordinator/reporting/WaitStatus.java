package io.mergeq.coordinator.reporting;

import static io.mergeq.api.NextStep.Actor.NOBODY;
import static io.mergeq.api.NextStep.Actor.OPERATOR;

import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.NextStep;

/**
 * What a pending or held change waits for.
 *
 * @param isPredictable whether the wait ends without the action of a person
 */
public record WaitStatus(WaitReason reason, String summary, boolean isPredictable, NextStep nextStep) {
    static final String EARLY_FIX_ADVICE =
            "If a failed build already shows a defect in it, queue a fix now instead of waiting for the verdict.";

    static final NextStep OUTAGE_STEP = OPERATOR.createStep(
            "It continues by itself once the mainline, a test or a service that builds use is repaired; 'mergeq status'"
                    + " names the failing build. Anybody may submit a fix, and an administrator can quarantine a test.");

    public WaitStatus(WaitReason reason, String summary, boolean isPredictable) {
        this(reason, summary, isPredictable, getUsualStep(reason));
    }

    WaitStatus(WaitReason reason, String summary) {
        this(
                reason,
                summary,
                switch (reason) {
                    case HELD, PAUSED, REMOTE_ERROR, OUTAGE, NO_CAPACITY -> false;
                    case LANDING, DEPENDENCIES, BUILDING, BUDGET, PLANNING -> true;
                });
    }

    private static NextStep getUsualStep(WaitReason reason) {
        return switch (reason) {
            case HELD -> NOBODY.createStep("It is built again after its release.");
            case PAUSED -> OPERATOR.createStep("It can land once an administrator resumes landing.");
            case REMOTE_ERROR -> OPERATOR.createStep("mergeq keeps trying, and landing continues when the error ends.");
            case OUTAGE -> OUTAGE_STEP;
            case NO_CAPACITY -> OPERATOR.createStep("It is built once that cause is removed, and keeps its position.");
            case LANDING -> NOBODY.createStep("It is on the mainline when the push ends.");
            case DEPENDENCIES ->
                NOBODY.createStep(
                        "It can land once those changes have landed or failed. If a build assumed the wrong outcome for one, it is built again.");
            case BUILDING ->
                NOBODY.createStep(
                        "It lands once it has passed and its dependencies are final. A failed build is confirmed before it fails the change.");
            case BUDGET -> NOBODY.createStep("It is built when other builds have ended and freed a slot.");
            case PLANNING -> NOBODY.createStep("Its next build or its verdict follows.");
        };
    }

    WaitStatus withNextStep(NextStep step) {
        return new WaitStatus(reason, summary, isPredictable, step);
    }

    /** Returns a copy whose next step ends with the sentences {@code details}, which may be empty. */
    WaitStatus withStepDetails(String details) {
        return withNextStep(nextStep.withDetails(details));
    }

    /** Returns one sentence for a pull request's status. It omits counts, which soon change, and error texts, which need not be public. */
    public String formatHeadline() {
        String sentence = summary.split("\\. |\\.$", 2)[0];
        return switch (reason) {
                    case DEPENDENCIES -> "It waits for earlier changes";
                    case PLANNING -> "It waits for its next build or its verdict";
                    case BUILDING -> sentence.replaceFirst("^\\d+ builds? (is|are) running", "It is being built");
                    case REMOTE_ERROR -> sentence.split(": ", 2)[0];
                    case NO_CAPACITY -> sentence.replaceFirst("(: .*?)[:;] .*", "$1");
                    case HELD, PAUSED, OUTAGE, LANDING, BUDGET -> sentence;
                }
                + ".";
    }
}
