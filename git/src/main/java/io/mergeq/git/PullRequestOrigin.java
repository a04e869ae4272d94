package io.mergeq.git;

import org.jspecify.annotations.Nullable;

/**
 * The pull request from which a change was made. It is stored in the line of JSON that ends the change's payload.
 *
 * @param title the pull request's title at submission
 * @param headBranch the branch of the queue's repository that holds its commits; null for a fork
 * @param labelEventId identifies the addition of the label that requested this change
 * @param baseChangeId the change whose branch the pull request targeted; null if it targeted the mainline
 */
public record PullRequestOrigin(
        long number,
        String url,
        String title,
        @Nullable String headBranch,
        String labelEventId,
        @Nullable String baseChangeId) {
    public String getHeadRef() {
        return "refs/pull/" + number + "/head";
    }

    /** Returns the first line of the landed commit's message. */
    public String formatSubject() {
        return title.replaceAll("\\p{Cntrl}", " ").strip() + " (#" + number + ")";
    }
}
