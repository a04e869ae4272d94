package io.mergeq.git.submission;

import com.google.common.hash.Hashing;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Priority;
import io.mergeq.git.PullRequestOrigin;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A user's request to land {@code ref}, which is a valid ref name.
 *
 * @param expectedCommit the commit that {@code ref} must name, or null for any
 * @param pullRequest the pull request whose head is {@code ref}, or null. The code host keeps its commits, so it gets no pin
 * @param commitMessage replaces the messages of the branch's commits, unless it is null
 */
public record BranchRequest(
        ChangeId id,
        String ref,
        String submitter,
        boolean administrator,
        @Nullable String expectedCommit,
        @Nullable PullRequestOrigin pullRequest,
        @Nullable String commitMessage,
        Priority priority) {
    public BranchRequest {
        ref = BranchFetcher.normalizeRef(ref);
    }

    public BranchRequest(ChangeId id, String ref, String submitter, boolean administrator) {
        this(id, ref, submitter, administrator, null, null, null, Priority.NORMAL);
    }

    public BranchRequest withExpectedCommit(@Nullable String commit) {
        return new BranchRequest(id, ref, submitter, administrator, commit, pullRequest, commitMessage, priority);
    }

    public BranchRequest withPullRequest(PullRequestOrigin origin, String commit) {
        return new BranchRequest(id, ref, submitter, administrator, commit, origin, commitMessage, priority);
    }

    public BranchRequest withCommitMessage(String message) {
        return new BranchRequest(id, ref, submitter, administrator, expectedCommit, pullRequest, message, priority);
    }

    public BranchRequest withPriority(Priority newPriority) {
        return new BranchRequest(
                id, ref, submitter, administrator, expectedCommit, pullRequest, commitMessage, newPriority);
    }

    /** Returns the change whose branch the pull request targets. It is the stack parent even without a shared commit. */
    @Nullable
    ChangeId findBaseChangeId() {
        return pullRequest == null || pullRequest.baseChangeId() == null
                ? null
                : new ChangeId(pullRequest.baseChangeId());
    }

    /** Hashes the name and not the commit, so that a retry is recognized after the ref is deleted. Digests are stored. */
    String computeDigest() {
        return Hashing.sha256().hashString("ref " + ref, StandardCharsets.UTF_8).toString();
    }
}
