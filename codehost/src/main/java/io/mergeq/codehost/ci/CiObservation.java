package io.mergeq.codehost.ci;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What the code host reported about one commit, from any source. {@link CiRunEvaluator} decides what counts.
 *
 * @param reports the commit statuses, and the check runs outside workflows, oldest first
 * @param readAt the time of the read on the host's clock
 */
public record CiObservation(String commit, List<Report> reports, List<Workflow> workflows, Instant readAt) {
    /** A host creates the workflows of one push separately, and announces neither their number nor the last one. */
    private static final Duration WORKFLOW_CREATION_TIMEOUT = Duration.ofMinutes(1);

    /**
     * A commit status, a check run or a job.
     *
     * @param url the CI's page, or empty
     * @param attemptId equal for the reports of one execution of the check. A commit status has only its URL for that
     * @param continuation whether that execution may continue although {@code state} has ended
     */
    public record Report(
            String check,
            CiReporter reporter,
            CheckState state,
            String url,
            String attemptId,
            Continuation continuation) {
        /** TeamCity posts this at a build's first failed test, and again at its end. */
        private static final Pattern EARLY_FAILURE_DESCRIPTION = Pattern.compile("^TeamCity build failed");

        public Report(String check, CiReporter reporter, CheckState state, String url, String attemptId) {
            this(check, reporter, state, url, attemptId, Continuation.NONE);
        }

        public static Report ofCommitStatus(String check, String login, String state, String description, String url) {
            CheckState parsedState = CheckState.parseCommitStatus(state, description);
            Continuation continuation =
                    EARLY_FAILURE_DESCRIPTION.matcher(description).find() ? Continuation.LIKELY : Continuation.POSSIBLE;
            return new Report(
                    check,
                    new CiReporter.Account(login),
                    parsedState,
                    url,
                    url,
                    parsedState == CheckState.FAILED ? continuation : Continuation.NONE);
        }

        public Report withState(CheckState newState) {
            return new Report(check, reporter, newState, url, attemptId, continuation);
        }
    }

    /** Whether a build continues after its failure. Unlike a job, a commit status does not say that its build has completed. */
    public enum Continuation {
        NONE,
        POSSIBLE,
        /** The CI is known to post failures before the end. */
        LIKELY
    }

    /**
     * A run of a workflow of Actions.
     *
     * @param branch empty for a tag, and on GitHub for a deleted branch
     * @param jobs oldest first
     * @param createsJobsLate whether a job is absent from {@code jobs} until those that it needs have ended, as on GitHub
     */
    public record Workflow(
            long id,
            String event,
            String branch,
            CheckState state,
            String url,
            Instant createdAt,
            List<Report> jobs,
            boolean createsJobsLate) {
        /** Returns whether {@code jobs} has every job that this workflow will execute. */
        boolean hasAllJobs() {
            return hasEnded() || (!createsJobsLate && !jobs.isEmpty());
        }

        /**
         * Returns {@code jobs} without the failures that a cancellation may have caused. A job with the condition {@code always()}
         * starts after the cancellation of those that it needs, and then fails. Only the workflow's conclusion tells that apart from
         * a matrix that stops after a failure, so such a job counts as running until then.
         */
        List<Report> listConclusiveJobs() {
            boolean isCancelled = state == CheckState.CANCELLED;
            List<Report> conclusiveJobs = new ArrayList<>();
            boolean followsCancellation = false;
            for (Report job : jobs) {
                boolean isInDoubt = followsCancellation && job.state() == CheckState.FAILED;
                if (isInDoubt && isCancelled) {
                    conclusiveJobs.add(job.withState(CheckState.CANCELLED));
                } else {
                    conclusiveJobs.add(isInDoubt && !state.hasEnded() ? job.withState(CheckState.RUNNING) : job);
                }
                followsCancellation |=
                        job.state() == CheckState.CANCELLED || (isCancelled && job.state() == CheckState.SKIPPED);
            }
            return conclusiveJobs;
        }

        public boolean isPushOf(String expectedBranch) {
            return event.equals("push") && branch.equals(expectedBranch);
        }

        /** Gitea reports a workflow as failed while one of its jobs can still start. */
        public boolean hasEnded() {
            return state.hasEnded() && jobs.stream().allMatch(job -> job.state().hasEnded());
        }
    }

    public List<Workflow> listPushWorkflows(String branch) {
        return workflows.stream().filter(workflow -> workflow.isPushOf(branch)).toList();
    }

    /** Adds a queued workflow while the push of {@code branch} has fewer than {@code expectedCount}, and the host may create another. */
    public CiObservation withExpectedWorkflows(String branch, int expectedCount) {
        List<Workflow> created = listPushWorkflows(branch);
        if (created.isEmpty() || created.size() >= expectedCount || hasCreationTimedOut(created)) {
            return this;
        }
        Workflow expected =
                new Workflow(0, "push", branch, CheckState.QUEUED, "", readAt, List.of(), /* createsJobsLate= */ true);
        return new CiObservation(
                commit,
                reports,
                Stream.concat(workflows.stream(), Stream.of(expected)).toList(),
                readAt);
    }

    /** Returns whether {@code pushWorkflows}, which one push has started, have ended, and that push will start no other. */
    public boolean hasPushEnded(List<Workflow> pushWorkflows) {
        return pushWorkflows.stream().allMatch(Workflow::hasEnded) && hasCreationTimedOut(pushWorkflows);
    }

    private boolean hasCreationTimedOut(List<Workflow> pushWorkflows) {
        return pushWorkflows.stream()
                .anyMatch(workflow -> !readAt.isBefore(workflow.createdAt().plus(WORKFLOW_CREATION_TIMEOUT)));
    }
}
