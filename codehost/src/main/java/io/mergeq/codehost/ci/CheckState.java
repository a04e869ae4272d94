package io.mergeq.codehost.ci;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSetMultimap;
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

    /** Jenkins posts {@code error} for a failed step, and Buildbot for a cancellation or an exception of its own. */
    private static final Pattern FAILURE_DESCRIPTION = Pattern.compile(
            "\\b((build|tests?)( #?\\d+)? failed|test failures|failure building|unstable|cannot be built)\\b",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern UNTESTED_DESCRIPTION = Pattern.compile(
            "\\b(aborted|cancell?ed|interrupted|skipped|not built|failed to start)\\b", Pattern.CASE_INSENSITIVE);

    /**
     * The states that may replace each recorded state. A record only moves forward: no report is forgotten, and no rerun improves a
     * result. A pass can be followed by another job of the same name, or by a rerun that fails.
     */
    private static final ImmutableSetMultimap<CheckState, CheckState> TRANSITIONS =
            ImmutableSetMultimap.<CheckState, CheckState>builder()
                    .putAll(UNREPORTED, QUEUED, RUNNING, PASSED, SKIPPED, CANCELLED, FAILED)
                    .putAll(QUEUED, RUNNING, PASSED, SKIPPED, CANCELLED, FAILED)
                    .putAll(RUNNING, QUEUED, PASSED, SKIPPED, CANCELLED, FAILED)
                    .putAll(PASSED, QUEUED, RUNNING, SKIPPED, CANCELLED, FAILED)
                    .putAll(SKIPPED, CANCELLED, FAILED)
                    .putAll(CANCELLED, FAILED)
                    .build();

    public boolean hasEnded() {
        return compareTo(PASSED) >= 0;
    }

    /** Returns whether the check waits for a machine or executes. */
    public boolean isOpen() {
        return this == QUEUED || this == RUNNING;
    }

    /** Returns the state to record for a check that has this recorded state, after a read has shown {@code observed}. */
    public CheckState applyObservation(CheckState observed) {
        return TRANSITIONS.containsEntry(this, observed) ? observed : this;
    }

    /** Parses the state of a commit status. Gitea stores any text, so an unknown {@code state} ends nothing. */
    public static CheckState parseCommitStatus(String state, String description) {
        boolean isUntested = UNTESTED_DESCRIPTION.matcher(description).find();
        return switch (Ascii.toLowerCase(state)) {
            case "success" -> PASSED;
            case "failure" -> FAILED;
            case "error" ->
                !isUntested && FAILURE_DESCRIPTION.matcher(description).find() ? FAILED : CANCELLED;
            case "warning" -> isUntested ? SKIPPED : FAILED;
            case "skipped" -> SKIPPED;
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
