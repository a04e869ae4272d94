package io.mergeq.codehost.ci;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link CiRun}. Its {@code result} decides the verdict, and its {@code phase} the slot.
 *
 * @param result one of the ended phases once no further report can change it, which can be long before the end
 * @param checks the state of each required check, in the run's order. No rerun improves it
 * @param openJobs the checks, jobs and workflows that are queued or running, whether or not they are required
 * @param url the HTTP or HTTPS address of the CI's page that best explains {@code result} or {@code phase}
 * @param attemptCount how many executions of checks have started. It rises when the CI retries one
 * @param hasRestartedCheck whether a check has reported progress after its failure or cancellation, even under the same URL
 * @param continuation whether the build of a failed check may continue
 */
public record CiRunState(
        Phase phase,
        @Nullable Phase result,
        Map<String, CheckState> checks,
        Map<String, CheckState> openJobs,
        @Nullable String url,
        int attemptCount,
        boolean hasRestartedCheck,
        CiObservation.Continuation continuation) {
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

    /** Returns whether all checks and all workflows have ended. Only then may the run's slot be released. */
    public boolean hasEnded() {
        return phase != Phase.NOT_STARTED && phase != Phase.RUNNING;
    }

    /** Returns whether the CI has shown that it knows the run. */
    public boolean hasReport() {
        return phase != Phase.NOT_STARTED
                || !openJobs.isEmpty()
                || listUnreportedChecks().size() < checks.size();
    }

    /** Returns the checks that have failed in any attempt. The run can then only end as failed, but may still be running. */
    public List<String> failedChecks() {
        return listChecks(CheckState.FAILED);
    }

    /** Returns whether a check has failed or was cancelled, and the run waits only for checks that have never reported. */
    public boolean isInterrupted() {
        return !hasEnded() && checks.containsValue(CheckState.UNREPORTED) && hasStoppedCheck() && openJobs.isEmpty();
    }

    /** Returns whether a check has failed or was cancelled. */
    public boolean hasStoppedCheck() {
        return checks.containsValue(CheckState.FAILED) || checks.containsValue(CheckState.CANCELLED);
    }

    public List<String> listUnreportedChecks() {
        return listChecks(CheckState.UNREPORTED);
    }

    private List<String> listChecks(CheckState state) {
        return checks.keySet().stream()
                .filter(check -> checks.get(check) == state)
                .toList();
    }
}
