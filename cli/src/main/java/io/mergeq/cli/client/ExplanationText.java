package io.mergeq.cli.client;

import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.NextStep;
import io.mergeq.cli.TerminalText;
import org.jspecify.annotations.Nullable;

/** Formats the predictions of an explanation. */
final class ExplanationText {
    private ExplanationText() {}

    /** Returns the estimate relative to the explanation's time, or null if there is none. */
    static @Nullable String formatEstimate(ChangeExplanation explanation) {
        ChangeExplanation.Estimate estimate = explanation.estimate();
        long nowMs = explanation.timeMs();
        if (estimate == null) {
            Long releaseAtMs = explanation.releaseAtMs();
            return releaseAtMs == null ? null : "released in about " + TerminalText.formatDuration(releaseAtMs - nowMs);
        }
        return "lands in about " + TerminalText.formatDuration(estimate.landAtMs() - nowMs) + " ("
                + TerminalText.formatDuration(estimate.earliestAtMs() - nowMs) + " to "
                + TerminalText.formatDuration(estimate.latestAtMs() - nowMs)
                + (estimate.truncated() ? " or more)" : ")");
    }

    static String formatNextStep(String id, NextStep step) {
        return TerminalText.sanitizeText(id + " next: " + step.text());
    }

    /** Formats a percentage from 1 to 99, because the outcome of a pending change is never certain. */
    static String formatProbability(double probability) {
        return Math.max(1, Math.min(99, Math.round(100 * probability))) + "%";
    }
}
