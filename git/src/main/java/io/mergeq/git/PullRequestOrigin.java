package io.mergeq.git;

import com.google.common.base.Strings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pull request from which a change was made. It is stored in the change's payload.
 *
 * @param title the pull request's title at submission
 * @param author the login of the user who opened it; empty if unknown
 * @param headBranch the branch of the queue's repository that holds its commits; null for a fork
 * @param labelEventId identifies the addition of the label that requested this change
 * @param labelTimeS the Unix time of that addition on the host's clock; 0 if unknown
 * @param baseChangeId the change whose branch the pull request targeted when it was queued or approved; null if none
 * @param headHistoryStart the time, on the host's clock, after which the head was only fast-forwarded; 0 if unknown
 * @param stackedApprovers the users whose approvals, given against the branch of {@code baseChangeId}, were verified
 * @param mergeMethod the method for which the change's commit message was composed; empty if unknown
 */
public record PullRequestOrigin(
        long number,
        String url,
        String title,
        String author,
        @Nullable String headBranch,
        String labelEventId,
        long labelTimeS,
        @Nullable String baseChangeId,
        long headHistoryStart,
        List<String> stackedApprovers,
        boolean hasLowPriorityLabel,
        String mergeMethod) {
    public PullRequestOrigin(
            long number,
            String url,
            String title,
            String author,
            @Nullable String headBranch,
            String labelEventId,
            @Nullable String baseChangeId,
            long headHistoryStart,
            List<String> stackedApprovers) {
        this(
                number,
                url,
                title,
                author,
                headBranch,
                labelEventId,
                0,
                baseChangeId,
                headHistoryStart,
                stackedApprovers,
                false,
                "");
    }

    public static PullRequestOrigin fromProto(GitChangeProto.PullRequestOrigin origin) {
        return new PullRequestOrigin(
                origin.getNumber(),
                origin.getUrl(),
                origin.getTitle(),
                origin.getAuthor(),
                Strings.emptyToNull(origin.getHeadBranch()),
                origin.getLabelEventId(),
                origin.getLabelTimeS(),
                Strings.emptyToNull(origin.getBaseChangeId()),
                origin.getHeadHistoryStart(),
                List.copyOf(origin.getStackedApproversList()),
                origin.getHasLowPriorityLabel(),
                origin.getMergeMethod());
    }

    public GitChangeProto.PullRequestOrigin toProto() {
        return GitChangeProto.PullRequestOrigin.newBuilder()
                .setNumber(number)
                .setUrl(url)
                .setTitle(title)
                .setAuthor(author)
                .setHeadBranch(Strings.nullToEmpty(headBranch))
                .setLabelEventId(labelEventId)
                .setLabelTimeS(labelTimeS)
                .setBaseChangeId(Strings.nullToEmpty(baseChangeId))
                .setHeadHistoryStart(headHistoryStart)
                .addAllStackedApprovers(stackedApprovers)
                .setHasLowPriorityLabel(hasLowPriorityLabel)
                .setMergeMethod(mergeMethod)
                .build();
    }

    public String getHeadRef() {
        return "refs/pull/" + number + "/head";
    }

    /** Returns the title of the change. */
    public String formatSubject() {
        return title.replaceAll("\\p{Cntrl}", " ").strip() + " (#" + number + ")";
    }
}
