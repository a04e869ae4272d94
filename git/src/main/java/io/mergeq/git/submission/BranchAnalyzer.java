package io.mergeq.git.submission;

import com.google.common.collect.Lists;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CloneRefs;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.GitTask;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.TagVersion;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.targets.AnalysisTicket;
import io.mergeq.git.targets.DiffAnalysis;
import io.mergeq.git.targets.TargetAnalyzer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Does the slow part of a submission: the trial merge, the loading of target graphs, and the pin. */
final class BranchAnalyzer {
    private final Mirror mirror;
    private final SubmissionQueue queue;
    private final ChangeApplier applier;
    private final TargetAnalyzer targets;
    private final CommitPins pins;
    private final CloneRefs cloneRefs;

    BranchAnalyzer(Mirror mirror, SubmissionQueue queue, TargetAnalyzer targets, CommitOptions options) {
        this.mirror = mirror;
        this.queue = queue;
        // A trial commit needs no signature.
        this.applier = new ChangeApplier(mirror, new CommitOptions(options.mergesCommits(), options.committer(), null));
        this.targets = targets;
        this.pins = new CommitPins(mirror, queue);
        this.cloneRefs = mirror.getCloneRefs();
    }

    /**
     * Analyzes the diff that the branch adds to the mainline and its ancestors. Returns nothing if {@code ticket} must wait.
     */
    Optional<AnalyzedBranch> tryAnalyzeBranch(
            BranchRequest request,
            FetchedBranch branch,
            BranchStack stack,
            LandedChanges landed,
            long expiresAtMs,
            AnalysisTicket ticket)
            throws GitException {
        GitChange change = landed.createChange(branch.name(), stack);
        GitTask<Optional<TagVersion>> tagVersion = GitTask.startTask(cloneRefs::readTagVersion);
        ApplyResult result = applyStack(request.id(), change, branch, stack, landed);
        if (result.failure() != null && hasRewriteConflict(stack)) {
            result = applyToOwnBase(request.id(), change);
        } else {
            // After a conflict, the usual remedy would drop those edits too.
            landed.requireNoLostEdits(stack, result.tip());
        }
        ApplyResult.Failure failure = result.failure();
        if (failure != null) {
            String prefix = failure.change().equals(request.id())
                    ? ""
                    : "stack ancestor " + failure.change() + " does not apply to the mainline: ";
            return Optional.of(AnalyzedBranch.forFailure(
                    request,
                    branch,
                    stack,
                    change,
                    FailureReason.MERGE_CONFLICT,
                    prefix + failure.message() + landed.describeRebase(stack)));
        }
        if (result.emptyChanges().contains(request.id())) {
            String message = stack.ownCommits().isEmpty()
                    ? describeEmptyBranch(stack, change, landed)
                    : ApplyResult.EMPTY_DIFF_MESSAGE;
            return Optional.of(
                    AnalyzedBranch.forFailure(request, branch, stack, change, FailureReason.EMPTY_DIFF, message));
        }
        GitTask<String> pin = request.pullRequest() == null ? () -> pins.createPin(branch, expiresAtMs) : null;
        // A pin could expire while the analysis waits for the target command.
        if (pin != null && !targets.usesCommand()) {
            pin = GitTask.startTask(pin);
        }
        DiffAnalysis diff =
                targets.tryAnalyzeDiff(result.tip() + "^", result.tip(), ticket).orElse(null);
        if (diff == null) {
            return Optional.empty();
        }
        return Optional.of(new AnalyzedBranch(
                request,
                branch,
                stack,
                change,
                diff,
                pin == null ? null : pin.run(),
                tagVersion.run().orElse(null),
                listSeparableChanges(change, stack),
                null));
    }

    /** A container's diff starts before the contained change. It is exact after that change has landed only if both end with the same files. */
    private List<ChangeId> listSeparableChanges(GitChange change, BranchStack stack) throws GitException {
        List<ChangeId> ids = new ArrayList<>();
        for (AcceptedBranch other : stack.nestedChanges()) {
            mirror.fetchCommits(List.of(other.change().commit()));
            boolean isContainer = stack.containers().contains(other.getId());
            GitChange inner = isContainer ? change : other.change();
            GitChange outer = isContainer ? other.change() : change;
            if (Collections.disjoint(
                    Set.copyOf(ModifiedPaths.listPaths(
                            mirror.getGit(), new TreeMerger(mirror).computeBaseTree(inner), inner.commit())),
                    ModifiedPaths.listPaths(mirror.getGit(), inner.commit(), outer.commit()))) {
                ids.add(other.getId());
            }
        }
        return ids;
    }

    /** Returns whether {@link #tryAnalyzeBranch} would find no failure, without pinning the commit. */
    boolean canMerge(ChangeId id, FetchedBranch branch, BranchStack stack, LandedChanges landed) throws GitException {
        ApplyResult result = applyStack(id, landed.createChange(branch.name(), stack), branch, stack, landed);
        return result.failure() == null && !result.emptyChanges().contains(id);
    }

    private ApplyResult applyStack(
            ChangeId id, GitChange change, FetchedBranch branch, BranchStack stack, LandedChanges landed)
            throws GitException {
        // An ancestor may be on the fetched mainline, although the queue has not recorded that yet.
        Set<ChangeId> mainlineChanges = landed.getFetchedIds();
        List<BuildRequest.TreeChange> changes = new ArrayList<>();
        stack.ancestors().stream()
                .filter(ancestor -> !mainlineChanges.contains(ancestor.getId()))
                .forEachOrdered(ancestor -> changes.add(createTreeChange(ancestor.getId(), ancestor.change())));
        changes.add(createTreeChange(id, change));
        return applier.applyFetchedChanges(branch.mainlineCommit(), changes, ChangeApplier.TRIAL_TIME_S);
    }

    /** A branch with such an ancestor is held with it, and merges again if the removed content returns. */
    private boolean hasRewriteConflict(BranchStack stack) {
        return !stack.ancestors().isEmpty()
                && !Collections.disjoint(
                        Lists.transform(stack.ancestors(), AcceptedBranch::getId), queue.listRewriteConflicts());
    }

    private ApplyResult applyToOwnBase(ChangeId id, GitChange change) throws GitException {
        String base = new CommitWriter(mirror)
                .writeInternalCommit(
                        new TreeMerger(mirror).computeBaseTree(change),
                        change.baseCommits(),
                        ChangeApplier.TRIAL_TIME_S,
                        "");
        return applier.applyFetchedChanges(base, List.of(createTreeChange(id, change)), ChangeApplier.TRIAL_TIME_S);
    }

    private static String describeEmptyBranch(BranchStack stack, GitChange change, LandedChanges landed) {
        AcceptedBranch owner = stack.tipOwner();
        if (owner == null) {
            return landed.describeForgottenLanding()
                    .map(text -> "empty diff: the branch has already " + text)
                    .orElse("empty diff: every commit of the branch is already on the mainline");
        }
        String ownerText =
                "change " + owner.getId() + " (branch " + owner.change().branch() + ")";
        if (!stack.ancestors().contains(owner)) {
            return "empty diff: the branch has already landed as part of " + ownerText;
        }
        String message = "empty diff: the branch is part of pending " + ownerText
                + ", which was submitted first, and lands if that change lands";
        return owner.change().commit().equals(change.commit())
                ? message
                : message + "; to land it separately, cancel " + owner.getId() + ", then submit " + change.branch()
                        + " before " + owner.change().branch() + ", both with new ids";
    }

    private static BuildRequest.TreeChange createTreeChange(ChangeId id, GitChange change) {
        return new BuildRequest.TreeChange(id, change.toPayload());
    }
}
