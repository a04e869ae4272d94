package io.mergeq.codehost.ci;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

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
     */
    public record Report(String check, CiReporter reporter, CheckState state, String url, String attemptId) {
        public static Report ofCommitStatus(String check, String login, String state, String description, String url) {
            return new Report(
                    check, new CiReporter.Account(login), CheckState.parseCommitStatus(state, description), url, url);
        }
    }

    /**
     * A run of a workflow of Actions.
     *
     * @param branch empty for a tag, and on GitHub for a deleted branch
     * @param jobs oldest first
     */
    public record Workflow(
            long id, String event, String branch, CheckState state, String url, Instant createdAt, List<Report> jobs) {
        public boolean isPushOf(String expectedBranch) {
            return event.equals("push") && branch.equals(expectedBranch);
        }

        /** Gitea reports a workflow as failed while one of its jobs can still start. */
        public boolean hasEnded() {
            return state.hasEnded() && jobs.stream().allMatch(job -> job.state().hasEnded());
        }
    }

    /** Returns whether {@code pushWorkflows}, which one push has started, have ended, and that push will start no other. */
    public boolean hasPushEnded(List<Workflow> pushWorkflows) {
        return pushWorkflows.stream().allMatch(Workflow::hasEnded)
                && pushWorkflows.stream()
                        .anyMatch(workflow ->
                                !readAt.isBefore(workflow.createdAt().plus(WORKFLOW_CREATION_TIMEOUT)));
    }
}
