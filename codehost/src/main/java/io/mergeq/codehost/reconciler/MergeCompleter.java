package io.mergeq.codehost.reconciler;

import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.PullRequest;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does what follows a merge: it retargets the children, marks the pull request as merged, and deletes its branch. */
record MergeCompleter(
        CodeHost host,
        PullRequestQueue queue,
        AdmissionRules rules,
        StackResolver stacks,
        StatusReporter reporter,
        OptionalSteps steps) {
    private static final Logger LOGGER = LoggerFactory.getLogger(MergeCompleter.class);

    /** Returns false if the call must be repeated. The final status is written last, and makes later calls do nothing. */
    boolean completeMerge(PullRequest pullRequest, QueueEntry entry, String landedCommit) {
        if (!pullRequest.open() && StatusReporter.showsCompletedLanding(pullRequest)) {
            return true;
        }
        if (pullRequest.open()
                && rules.targetsMainline(pullRequest)
                && queue.getRepository().lacksLanding(pullRequest.base().commit(), landedCommit)) {
            throw new CodeHostException("pull request " + pullRequest.number()
                    + " stays open while the code host lacks commit " + landedCommit
                    + "; if that lasts, repository.url and code_host name different repositories");
        }
        try {
            if (pullRequest.open()) {
                // This comes first: the host's record of the branch ends with the merge, so later approvals against it
                // cannot count.
                retargetChildrenEarly(pullRequest, entry);
                // After a direct push, it can still target its parent. A refusal leaves it to be closed instead.
                if (!rules.targetsMainline(pullRequest)) {
                    retargetChild(pullRequest.number());
                }
                if (!host.markMerged(pullRequest, landedCommit)) {
                    return false;
                }
            }
            if (!releaseBranch(pullRequest.toClosed(), entry)) {
                return false;
            }
        } catch (CodeHostException e) {
            // A reviewer takes this status for the time to approve a child, so it waits for a repetition if one may
            // help.
            if (e.isRefusal() || steps.recordFailure("the completion of " + entry.id())) {
                reporter.reportIncompleteLanding(pullRequest, entry, landedCommit);
            }
            throw e;
        }
        reporter.reportVerdict(pullRequest, entry);
        return true;
    }

    /** A lasting failure does not block the parent. {@link #releaseBranch} repeats this, but the children may need new approvals. */
    private void retargetChildrenEarly(PullRequest pullRequest, QueueEntry entry) {
        List<Long> childNumbers = steps.callLimitedStep(
                        "the early read of the children of pull request " + pullRequest.number(),
                        () -> selectOwnChildren(pullRequest, entry, readBranchUsage(pullRequest)))
                .orElse(List.of());
        for (long number : childNumbers) {
            steps.callLimitedStep("the early retargeting of pull request " + number, () -> retargetChild(number));
        }
    }

    /** Deletes the branch if a read after the merge finds it unused. Returns false if the call must be repeated. */
    private boolean releaseBranch(PullRequest pullRequest, QueueEntry entry) {
        String branch = pullRequest.headBranch();
        CodeHost.BranchUsage usage = readBranchUsage(pullRequest);
        Set<Boolean> results = selectOwnChildren(pullRequest, entry, usage).stream()
                .map(this::retargetChild)
                .collect(Collectors.toSet());
        if (!results.isEmpty()) {
            if (results.contains(false)) {
                return false;
            }
            usage = readBranchUsage(pullRequest);
        }
        if (branch != null
                && usage.deletable()
                && usage.childNumbers().isEmpty()
                && !deleteBranch(pullRequest, branch)) {
            usage = readBranchUsage(pullRequest);
        }
        if (usage.moved()) {
            reporter.commentOnRemainingCommits(entry);
        }
        return true;
    }

    /** Returns the children that follow {@code entry}. If its branch has pull requests for several queues, only those in this queue do. */
    private List<Long> selectOwnChildren(PullRequest pullRequest, QueueEntry entry, CodeHost.BranchUsage usage) {
        if (usage.childNumbers().isEmpty()
                || !stacks.isAmbiguousBase(Objects.requireNonNull(pullRequest.headBranch()), entry)) {
            return usage.childNumbers();
        }
        return queue.listPendingEntries().stream()
                .map(pending -> pending.origin().number())
                .filter(usage.childNumbers()::contains)
                .toList();
    }

    private CodeHost.BranchUsage readBranchUsage(PullRequest pullRequest) {
        String branch = pullRequest.headBranch();
        // The branch of a queue is neither deleted nor left by its pull requests.
        return branch == null || queue.isQueueBranch(branch)
                ? CodeHost.BranchUsage.NONE
                : steps.callStep("the read of branch " + branch, () -> host.readBranchUsage(pullRequest, branch))
                        .orElse(CodeHost.BranchUsage.NONE);
    }

    /** Returns false if the call must be repeated. */
    private boolean retargetChild(long number) {
        return steps.callStep(
                        "the new base of pull request " + number,
                        () -> rules.readPullRequest(number)
                                .map(this::retargetPullRequest)
                                .orElse(true))
                .orElse(true);
    }

    private boolean retargetPullRequest(PullRequest child) {
        // Retargeting can delete the record of a force-push, so a withdrawal must precede it.
        for (QueueEntry entry : queue.listPendingEntries()) {
            if (entry.origin().number() == child.number()
                    && rules.findWithdrawalReason(entry, child)
                            .filter(reason -> !rules.withdrawChange(entry.id(), child, reason))
                            .isPresent()) {
                return false;
            }
        }
        stacks.tryRetarget(child)
                .ifPresent(reason -> LOGGER.warn("Pull request {} keeps its base: {}", child.number(), reason));
        return true;
    }

    private boolean deleteBranch(PullRequest pullRequest, String branch) {
        return steps.callStep(
                        "the deletion of branch " + branch,
                        () -> host.tryDeleteBranch(pullRequest, branch)
                                || queue.getRepository().deleteBranch(branch, pullRequest.headCommit()))
                .orElse(false);
    }
}
