package io.mergeq.coordinator.reporting;

import io.mergeq.api.ChangeExplanation.WaitReason;

/**
 * What a pending or held change waits for.
 *
 * @param isPredictable whether the wait ends without the action of a person
 */
public record WaitStatus(WaitReason reason, String summary, boolean isPredictable) {
    WaitStatus(WaitReason reason, String summary) {
        this(
                reason,
                summary,
                switch (reason) {
                    case HELD, PAUSED, REMOTE_ERROR, OUTAGE, NO_CAPACITY -> false;
                    case LANDING, DEPENDENCIES, BUILDING, BUDGET, PLANNING -> true;
                });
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
