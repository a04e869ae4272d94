package io.mergeq.codehost.ci;

import com.google.common.base.Ascii;
import java.util.regex.Pattern;

/** The state of a check or a workflow. Of two results, the one that is declared later takes precedence. */
public enum CheckState {
    UNREPORTED,
    QUEUED,
    RUNNING,
    PASSED,
    /** Ended without testing the commit, or with a neutral result. */
    SKIPPED,
    /** Stopped by a cancellation or by an error of the CI. This is no evidence about the commit. */
    CANCELLED,
    FAILED;

    /**
     * A commit status is pending both before and after the start, so only its description tells them apart. A wrong match merely
     * keeps the run's timeout from starting.
     */
    private static final Pattern QUEUED_DESCRIPTION =
            Pattern.compile("\\b(pending|queued?|scheduled|waiting)\\b", Pattern.CASE_INSENSITIVE);

    public boolean hasEnded() {
        return compareTo(PASSED) >= 0;
    }

    /** Parses the state of a commit status. Gitea stores any text, so an unknown {@code state} ends nothing. */
    public static CheckState parseCommitStatus(String state, String description) {
        return switch (Ascii.toLowerCase(state)) {
            case "success" -> PASSED;
            case "failure" -> FAILED;
            case "error" -> CANCELLED;
            case "skipped", "warning" -> SKIPPED;
            case "expected" -> UNREPORTED;
            default -> QUEUED_DESCRIPTION.matcher(description).find() ? QUEUED : RUNNING;
        };
    }

    /** Parses the state of a check run, a job or a workflow, for which both hosts use the same words. */
    public static CheckState parseExecution(String status, String conclusion) {
        if (!Ascii.equalsIgnoreCase(status, "completed")) {
            return Ascii.equalsIgnoreCase(status, "in_progress") ? RUNNING : QUEUED;
        }
        return switch (Ascii.toLowerCase(conclusion)) {
            case "success" -> PASSED;
            case "failure", "timed_out", "startup_failure" -> FAILED;
            case "skipped", "neutral" -> SKIPPED;
            default -> CANCELLED;
        };
    }
}
