package io.mergeq.codehost.ci;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link CiRun}.
 *
 * @param checks the state of each required check, in the run's order
 * @param failedChecks the checks that have failed in any attempt. The run can then only end as failed, but may still be running
 * @param url the HTTP or HTTPS address of the CI's page that best explains {@code phase}
 * @param attemptCount how many executions of checks have started. It rises when the CI retries one
 */
public record CiRunState(
        Phase phase,
        Map<String, CheckState> checks,
        List<String> failedChecks,
        @Nullable String url,
        int attemptCount) {
    /** The progress of a run. */
    public enum Phase {
        /** No check has started. The CI may have queued some, or may not know the run. */
        NOT_STARTED,
        RUNNING,
        PASSED,
        FAILED,
        /** Ended without evidence about the commit: nothing failed, but a check was cancelled, skipped or never reported. */
        CANCELLED
    }

    /** Returns whether all checks have ended. Only then may the run's slot be released. */
    public boolean hasEnded() {
        return phase != Phase.NOT_STARTED && phase != Phase.RUNNING;
    }

    /** Returns whether a check has failed or was cancelled, and the run waits only for checks that have never reported. */
    public boolean isInterrupted() {
        Collection<CheckState> states = checks.values();
        return !hasEnded()
                && states.contains(CheckState.UNREPORTED)
                && (states.contains(CheckState.FAILED) || states.contains(CheckState.CANCELLED))
                && states.stream().allMatch(state -> state.hasEnded() || state == CheckState.UNREPORTED);
    }

    /** Returns the final state of an {@linkplain #isInterrupted interrupted} run whose other checks will not start. */
    public CiRunState withoutLaterStages() {
        return new CiRunState(
                failedChecks.isEmpty() ? Phase.CANCELLED : Phase.FAILED, checks, failedChecks, url, attemptCount);
    }

    public List<String> listUnreportedChecks() {
        return checks.keySet().stream()
                .filter(check -> checks.get(check) == CheckState.UNREPORTED)
                .toList();
    }
}
