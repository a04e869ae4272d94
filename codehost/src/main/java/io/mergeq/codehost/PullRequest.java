package io.mergeq.codehost;

import org.jspecify.annotations.Nullable;

/**
 * A pull request at one point in time.
 *
 * @param open false once it is closed or merged
 * @param headBranch its branch in the queue's repository; null if its commits are elsewhere, as in a fork
 * @param labelEvent the latest addition of the queue's label; null unless it is open and has that label
 * @param unmetRequirement the first review or check that the default branch requires and {@code headCommit} lacks; it is
 *     evaluated only together with a {@code labelEvent}
 * @param status mergeq's status on {@code headCommit}
 */
public record PullRequest(
        long number,
        String url,
        String title,
        boolean open,
        boolean draft,
        BaseBranch base,
        @Nullable String headBranch,
        String headCommit,
        @Nullable LabelEvent labelEvent,
        @Nullable String unmetRequirement,
        @Nullable CommitStatus status) {
    /** The branch that a pull request targets, and its tip, which is empty if the branch was deleted. */
    public record BaseBranch(String name, String commit, boolean isProtected) {}

    /** An addition of the queue's label by {@code user}. */
    public record LabelEvent(String id, String user, boolean userCanWrite) {}

    public boolean hasPendingStatus() {
        return status != null && status.state() == CommitStatus.State.PENDING;
    }
}
