package io.mergeq.git;

import com.google.common.base.Strings;
import org.jspecify.annotations.Nullable;

/**
 * The pull request from which a change was made. It is stored in the change's payload.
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
    public static PullRequestOrigin fromProto(GitChangeProto.PullRequestOrigin origin) {
        return new PullRequestOrigin(
                origin.getNumber(),
                origin.getUrl(),
                origin.getTitle(),
                Strings.emptyToNull(origin.getHeadBranch()),
                origin.getLabelEventId(),
                Strings.emptyToNull(origin.getBaseChangeId()));
    }

    public GitChangeProto.PullRequestOrigin toProto() {
        return GitChangeProto.PullRequestOrigin.newBuilder()
                .setNumber(number)
                .setUrl(url)
                .setTitle(title)
                .setHeadBranch(Strings.nullToEmpty(headBranch))
                .setLabelEventId(labelEventId)
                .setBaseChangeId(Strings.nullToEmpty(baseChangeId))
                .build();
    }

    public String getHeadRef() {
        return "refs/pull/" + number + "/head";
    }

    /** Returns the first line of the landed commit's message. */
    public String formatSubject() {
        return title.replaceAll("\\p{Cntrl}", " ").strip() + " (#" + number + ")";
    }
}
