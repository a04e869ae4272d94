package io.mergeq.codehost.reconciler;

import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.PullRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.PullRequestOrigin;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether a pull request may be in the queue. The reconciler and the check before landing share these rules. */
record AdmissionRules(CodeHost host, PullRequestQueue queue, ApprovalRules approvals) {
    AdmissionRules(CodeHost host, PullRequestQueue queue) {
        this(host, queue, new ApprovalRules(host, queue));
    }

    /** Describes why {@code pullRequest} cannot be in the queue, whatever branch it targets. See {@link ApprovalRules#findUnmetRequirement}. */
    Optional<String> findUnmetCondition(
            PullRequest pullRequest, List<String> stackedApprovers, @Nullable QueueEntry submitted) {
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
        if (pullRequest.draft()) {
            return Optional.of("the pull request is a draft");
        }
        return approvals.findUnmetRequirement(pullRequest, stackedApprovers, submitted);
    }

    /** Describes the rules that stop all landing. */
    Optional<String> describeUnsupportedRules() {
        List<String> names = host.listUnsupportedRules();
        return names.isEmpty() ? Optional.empty() : Optional.of("mergeq cannot apply " + String.join("; ", names));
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
        PullRequestOrigin origin = entry.origin();
        // The approvals of its children were verified with this history. Its deletion refutes none of them.
        if (pullRequest.labelEvent() != null && wasRewrittenSince(entry, pullRequest)) {
            return Optional.of("the pull request was force-pushed or reopened");
        }
        // If the base change ended before entry was accepted, entry holds commits that its review did not show.
        Optional<QueueEntry> base = Optional.ofNullable(origin.baseChangeId())
                .flatMap(id -> queue.findEntry(new ChangeId(id)))
                .filter(QueueEntry::isPendingOrLanded);
        if (!targetsMainline(pullRequest)
                && base.filter(parent -> isBranchOf(parent, pullRequest.base())).isEmpty()) {
            // The default branch may have been renamed since pullRequest was read.
            Optional<PullRequest> renamed = readPullRequest(pullRequest.number())
                    .filter(current ->
                            !current.base().name().equals(pullRequest.base().name()));
            return renamed.isPresent()
                    ? findWithdrawalReason(entry, renamed.get())
                    : Optional.of(describeWrongBase(pullRequest));
        }
        // A base without a commit was deleted, and counts as protected only because its protection is unknown.
        if (!targetsMainline(pullRequest)
                && isDestination(pullRequest.base())
                && !pullRequest.base().commit().isEmpty()) {
            return Optional.of(describeWrongBase(pullRequest));
        }
        if (origin.baseChangeId() != null && base.isEmpty()) {
            return Optional.of("its parent " + origin.baseChangeId() + " did not land");
        }
        return findUnmetCondition(
                        pullRequest, entry.hasIntermediateCommits() ? List.of() : origin.stackedApprovers(), entry)
                .or(() -> describeMethodChange(entry));
    }

    /** A change keeps the commit message of its submission, so another attempt replaces it, unless that would fail its stack. */
    private Optional<String> describeMethodChange(QueueEntry entry) {
        String method = entry.origin().mergeMethod();
        return method.isEmpty() || method.equals(host.getMergeMethod().toString()) || hasPendingChild(entry)
                ? Optional.empty()
                : Optional.of("the merge method has changed");
    }

    boolean hasPendingChild(QueueEntry entry) {
        return queue.listPendingEntries().stream().anyMatch(other -> entry.id().equals(other.stackParent()));
    }

    /** Returns whether the label that {@code pullRequest} has now is the one that created {@code entry}. */
    static boolean isRequestedBy(QueueEntry entry, PullRequest pullRequest) {
        PullRequest.LabelEvent labelEvent = pullRequest.labelEvent();
        PullRequestOrigin origin = entry.origin();
        // A host that is restored from a backup assigns the ids of events and the numbers of pull requests again.
        return labelEvent != null
                && labelEvent.id().equals(origin.labelEventId())
                && (origin.labelTimeS() == 0 || origin.labelTimeS() == labelEvent.timeS());
    }

    /** Returns whether the host has recorded a force-push or a reopening since the submission of {@code entry}. */
    static boolean wasRewrittenSince(QueueEntry entry, PullRequest pullRequest) {
        long startTime = entry.origin().headHistoryStart();
        return startTime > 0 && pullRequest.history().get().recordedRewriteTime() > startTime;
    }

    boolean targetsMainline(PullRequest pullRequest) {
        return pullRequest.base().name().equals(host.getMainlineBranch());
    }

    /** Makes {@code pullRequest} target the mainline. Hosts refuse if its branch already has such a pull request. */
    Optional<String> tryRetarget(PullRequest pullRequest) {
        try {
            host.retargetPullRequest(pullRequest.number());
            return Optional.empty();
        } catch (CodeHostException e) {
            // Gitea has status 500 for a new base that already has the head.
            if (e.getHttpStatus() == 500 && queue.getRepository().isOnMainline(pullRequest.headCommit())) {
                return Optional.of("its commits are already on " + host.getMainlineBranch());
            }
            if (e.getHttpStatus() != 409 && e.getHttpStatus() != 422) {
                throw e;
            }
            // Of two concurrent requests, Gitea refuses the second as a duplicate of the pull request itself.
            return readPullRequest(pullRequest.number())
                            .filter(this::targetsMainline)
                            .isPresent()
                    ? Optional.empty()
                    : Optional.of("the code host refuses to change the base to " + host.getMainlineBranch());
        }
    }

    /** A protected branch, such as a release branch, or one with a queue, is a destination of its own and never part of a stack. */
    boolean isDestination(PullRequest.BaseBranch branch) {
        return branch.isProtected() || queue.isQueueBranch(branch.name());
    }

    String describeWrongBase(PullRequest pullRequest) {
        String base = pullRequest.base().name();
        return queue.isQueueBranch(base)
                ? "its base has changed to " + base
                : "the pull request targets " + base
                        + ", which has no queue and is not the unprotected branch of a queued pull request";
    }

    /** Returns whether {@code branch} is the head branch of {@code entry}, which may have been renamed. */
    boolean isBranchOf(QueueEntry entry, PullRequest.BaseBranch branch) {
        return branch.name().equals(entry.origin().headBranch())
                || (branch.commit().equals(entry.commit())
                        && readPullRequest(entry.origin().number())
                                .filter(current -> branch.name().equals(current.headBranch()))
                                .isPresent());
    }

    Optional<PullRequest> readPullRequest(long number) {
        return Optional.ofNullable(host.readPullRequests(List.of(number)).get(number));
    }

    /**
     * Cancels the change {@code id} so that its pull request may enter again. Returns false if it is too late, or if the change may
     * be on the mainline: after a restore, or because somebody has merged {@code pullRequest}, which is null if it was deleted.
     */
    boolean withdrawChange(ChangeId id, @Nullable PullRequest pullRequest, String reason) {
        return queue.getRepository().isMainlineInspected(/* current= */ pullRequest == null || !pullRequest.open())
                && queue.cancelChange(id, QueueEntry.WITHDRAWAL_ACTOR_PREFIX + reason);
    }
}
