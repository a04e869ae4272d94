package io.mergeq.codehost.reconciler;

import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.PullRequest;
import io.mergeq.core.queue.ChangeId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether a pull request may be in the queue. The reconciler and the check before landing share these rules. */
record AdmissionRules(CodeHost host, PullRequestQueue queue) {
    /** Describes why {@code pullRequest} cannot be in the queue, whatever branch it targets. */
    static Optional<String> findUnmetCondition(PullRequest pullRequest) {
        PullRequest.LabelEvent labelEvent = pullRequest.labelEvent();
        if (!pullRequest.open()) {
            return Optional.of("the pull request was closed");
        }
        if (labelEvent == null) {
            return Optional.of("the label was removed");
        }
        if (!labelEvent.userCanWrite()) {
            return Optional.of(labelEvent.user() + " added the label, but has no write permission");
        }
        return pullRequest.draft()
                ? Optional.of("the pull request is a draft")
                : Optional.ofNullable(pullRequest.unmetRequirement());
    }

    /** Describes why the pending {@code entry} must be cancelled. {@code pullRequest} is null if it was deleted. */
    Optional<String> findWithdrawalReason(QueueEntry entry, @Nullable PullRequest pullRequest) {
        if (pullRequest == null) {
            return Optional.of("the pull request was deleted");
        }
        if (pullRequest.open() && !pullRequest.headCommit().equals(entry.commit())) {
            return Optional.of("a new commit was pushed");
        }
        if (pullRequest.labelEvent() != null && !isRequestedBy(entry, pullRequest)) {
            return Optional.of("the label was removed and added again");
        }
        if (!targetsDefaultBranch(pullRequest) && !targetsBaseChange(entry, pullRequest)) {
            return Optional.of(describeWrongBase(pullRequest));
        }
        return findUnmetCondition(pullRequest);
    }

    /** Returns whether the label that {@code pullRequest} has now is the one that created {@code entry}. */
    static boolean isRequestedBy(QueueEntry entry, PullRequest pullRequest) {
        PullRequest.LabelEvent labelEvent = pullRequest.labelEvent();
        return labelEvent != null && labelEvent.id().equals(entry.origin().labelEventId());
    }

    boolean targetsDefaultBranch(PullRequest pullRequest) {
        return pullRequest.base().name().equals(host.getDefaultBranch());
    }

    /** Makes {@code pullRequest} target the default branch. Hosts refuse if its branch already has such a pull request. */
    Optional<String> tryRetarget(PullRequest pullRequest) {
        try {
            host.retargetPullRequest(pullRequest.number());
            return Optional.empty();
        } catch (CodeHostException e) {
            if (e.getHttpStatus() != 409 && e.getHttpStatus() != 422) {
                throw e;
            }
            return Optional.of("the code host refuses to change the base to " + host.getDefaultBranch());
        }
    }

    String describeWrongBase(PullRequest pullRequest) {
        return "the pull request targets " + pullRequest.base().name() + ", which is neither " + host.getDefaultBranch()
                + " nor the unprotected branch of a queued pull request";
    }

    /** If the base change ended before {@code entry} was accepted, the entry holds commits that its review did not show. */
    private boolean targetsBaseChange(QueueEntry entry, PullRequest pullRequest) {
        return Optional.ofNullable(entry.origin().baseChangeId())
                .flatMap(id -> queue.findEntry(new ChangeId(id)))
                .filter(base -> base.isPending() || base.isLanded())
                .filter(base -> pullRequest.base().name().equals(base.origin().headBranch()))
                .isPresent();
    }
}
