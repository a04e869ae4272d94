package io.mergeq.codehost.reconciler;

import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.PullRequest;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does what follows a merge: it retargets the children, marks the pull request as merged, and deletes its branch. */
record MergeCompleter(
        CodeHost host, PullRequestQueue queue, AdmissionRules rules, StackResolver stacks, StatusReporter reporter) {
    private static final Logger LOGGER = LoggerFactory.getLogger(MergeCompleter.class);

    /** Returns false if the call must be repeated. The status is written last, and makes later calls do nothing. */
    boolean completeMerge(PullRequest pullRequest, QueueEntry entry, String landedCommit) {
        CommitStatus shown = pullRequest.status();
        if (!pullRequest.open() && shown != null && shown.state() == CommitStatus.State.SUCCESS) {
            return true;
        }
        String branch = pullRequest.headBranch();
        CodeHost.BranchUsage usage =
                branch == null ? CodeHost.BranchUsage.NONE : host.readBranchUsage(pullRequest, branch);
        // This comes first: the host's record of the branch ends with the merge, so later approvals against it cannot
        // count.
        boolean allRetargeted = true;
        for (long number : usage.childNumbers()) {
            allRetargeted &= retargetChild(number);
        }
        try {
            if (pullRequest.open() && !host.markMerged(pullRequest, landedCommit)) {
                return false;
            }
        } catch (CodeHostException e) {
            reporter.reportVerdict(pullRequest, entry);
            throw e;
        }
        if (branch != null && usage.deletable() && allRetargeted) {
            deleteBranch(branch);
        }
        reporter.reportVerdict(pullRequest, entry);
        return true;
    }

    /** Returns whether pull request {@code number} no longer targets the branch. A failure does not delay its parent. */
    private boolean retargetChild(long number) {
        try {
            Optional<PullRequest> child = rules.readPullRequest(number);
            if (child.isEmpty()) {
                return true;
            }
            // Retargeting can delete the record of a force-push.
            queue.listPendingEntries().stream()
                    .filter(entry -> entry.origin().number() == number)
                    .forEach(entry -> rules.findWithdrawalReason(entry, child.get())
                            .ifPresent(reason -> rules.withdrawChange(entry.id(), reason)));
            return stacks.tryRetarget(child.get()).isEmpty();
        } catch (CodeHostException e) {
            LOGGER.warn("Pull request {} keeps its base until it is queued: {}", number, e.getMessage());
            return false;
        }
    }

    private void deleteBranch(String branch) {
        try {
            host.deleteBranch(branch);
        } catch (CodeHostException e) {
            if (e.isTransient()) {
                throw e;
            }
            LOGGER.warn("Branch {} is not deleted: {}", branch, e.getMessage());
        }
    }
}
