package io.mergeq.git.submission;

import com.google.common.collect.Lists;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.history.BranchRepair;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import io.mergeq.git.history.MoveRecords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a branch that would bring back a landed change or a direct push that a force-push removed. Its author may not know of the force-push, whose
 * purpose may have been to remove a secret.
 *
 * @param state the queue before the fetch of {@code branch}
 */
record RemovedLandings(
        Mirror mirror, SubmissionQueue queue, CommitOptions options, SubmissionLog.Read state, FetchedBranch branch) {
    /**
     * Throws if one of {@code ownCommits} was on the mainline, or had landed, unless the branch repeats it on purpose. Returns whether
     * a force-push has removed the tip of the branch.
     *
     * @param ownCommits own commits of the branch that no commit of the mainline lists
     * @param forkPoint a mainline commit that precedes them
     * @param supersededCommits the own commits of the branch's pending change
     */
    boolean checkRemovedCommits(
            BranchRepair repair, CommitSet ownCommits, String forkPoint, List<String> supersededCommits)
            throws GitException {
        Map<String, ChangeId> idsByCommit = new HashMap<>();
        Set<String> pushedCommits = new HashSet<>();
        OtherQueues others = queue.readOtherQueues();
        for (MoveRecords.RemovedCommit removed : readRemovedCommits(others, ownCommits)) {
            pushedCommits.add(removed.id());
            removed.listedCommits().forEach(id -> idsByCommit.put(id, removed.change()));
        }
        boolean isTipRemoved = pushedCommits.contains(branch.tip().id());
        supersededCommits.forEach(pushedCommits::remove);
        if (isWithdrawnPush(ownCommits, pushedCommits)) {
            pushedCommits.clear();
        }
        if (mayBeRewritten() && !ownCommits.isEmpty()) {
            List<AcceptedBranch> changes = findLandedChanges(ownCommits, forkPoint);
            for (AcceptedBranch change : Lists.reverse(changes)) {
                change.analysis().ownCommits().forEach(id -> idsByCommit.put(id, change.getId()));
            }
            // Submitting the very commit of a change that the queue knows lands it again.
            changes.stream()
                    .filter(change ->
                            change.change().commit().equals(branch.tip().id()))
                    .flatMap(change -> change.analysis().ownCommits().stream())
                    .forEach(id -> {
                        idsByCommit.remove(id);
                        pushedCommits.remove(id);
                    });
        }
        List<Commit> removedCommits = new ArrayList<>();
        for (Commit commit : ownCommits) {
            // A merge of another queue's branch has that queue's landings.
            if (!commit.parents().isEmpty()
                    && (idsByCommit.get(commit.id()) != null
                            || pushedCommits.contains(commit.id())
                            || isRecordedLanding(commit)
                            || (isLanding(commit) && !others.reachesCommit(mirror, commit.id())))) {
                removedCommits.add(commit);
            }
        }
        if (!removedCommits.isEmpty()) {
            Commit commit = removedCommits.get(0);
            ChangeId id = isLanding(commit) ? commit.change() : idsByCommit.get(commit.id());
            List<String> paths =
                    ModifiedPaths.listPaths(mirror.getGit(), commit.parents().get(0), commit.id());
            throw repair.omitCommits(repair.graph().selectCommits(Lists.transform(removedCommits, Commit::id)))
                    .createRefusal("contains commit " + commit.id() + (id == null ? "" : " of change " + id)
                            + ", which a force-push removed from the mainline (" + ModifiedPaths.formatPaths(paths)
                            + ")");
        }
        return isTipRemoved;
    }

    /** Returns the commits that force-pushes removed from the mainline, or from the branch of another queue. */
    private List<MoveRecords.RemovedCommit> readRemovedCommits(OtherQueues others, CommitSet ownCommits)
            throws GitException {
        List<MoveRecords.RemovedCommit> commits = new ArrayList<>();
        if (state.restored() || mayBeRewritten()) {
            commits.addAll(new MoveRecords(mirror).readRemovedCommits(branch.mainlineCommit()));
        }
        if (others.mayHaveRecords()) {
            commits.addAll(others.selectRemovals(
                    mirror,
                    new MoveRecords(mirror).readRemovalsOfOtherBranches(branch.mainlineCommit()),
                    branch.tip().id(),
                    ownCommits.listIds()));
        }
        DefaultBranch defaultBranch = others.defaultBranch().orElse(null);
        if (defaultBranch != null) {
            commits.addAll(defaultBranch.readRemovedCommits(mirror, branch, ownCommits));
        }
        return commits;
    }

    /** Returns whether the branch consists of removed commits of one author, who submits what was pushed by accident. */
    private boolean isWithdrawnPush(CommitSet ownCommits, Set<String> pushedCommits) {
        return pushedCommits.containsAll(ownCommits.listIds())
                && branch.commits().stream()
                        .filter(commit -> ownCommits.contains(commit.id()))
                        .allMatch(commit -> commit.author().equals(branch.tip().author()));
    }

    private boolean mayBeRewritten() {
        return state.mainlineRewritten()
                || (!branch.mainlineCommit().equals(state.mainlineCommit())
                        && queue.findIntent(branch.mainlineCommit()).isEmpty());
    }

    /** A restored queue lacks the record, but a cherry-pick of a landing has another committer. */
    private boolean isLanding(Commit commit) {
        return (commit.change() != null
                        && state.restored()
                        && commit.committer().equals(options.committer()))
                || isRecordedLanding(commit);
    }

    private boolean isRecordedLanding(Commit commit) {
        ChangeId id = commit.change();
        FinalChange change = id == null ? null : queue.findFinalChange(id);
        return change != null
                && change.outcome().verdict() instanceof Verdict.Landed landed
                && commit.id().equals(landed.commit());
    }

    /** Returns the changes that landed some of {@code commits}, newest first. The records lack the commits of earlier releases. */
    private List<AcceptedBranch> findLandedChanges(CommitSet commits, String forkPoint) throws GitException {
        ChangeId earlierId = findLatestChange(forkPoint);
        List<FinalChange> candidates = queue.streamLandedChanges()
                .takeWhile(change -> !change.outcome().spec().id().equals(earlierId))
                .filter(change -> change.outcome().verdict() instanceof Verdict.Landed landed
                        && landed.commit() != null
                        && landed.mainlineIndex() < state.landedCount())
                .filter(change -> commits.containsAny(AcceptedBranch.fromSubmission(change.toSubmission())
                        .analysis()
                        .ownCommits()))
                .toList();
        List<AcceptedBranch> changes = new ArrayList<>();
        for (FinalChange candidate : candidates) {
            if (!isHostMergeOnMainline(candidate)) {
                changes.add(AcceptedBranch.fromSubmission(candidate.toSubmission()));
            }
        }
        return changes;
    }

    /** A code host's squash or rebase of a pull request lists no commits. */
    private boolean isHostMergeOnMainline(FinalChange change) throws GitException {
        String commit =
                Objects.requireNonNull(((Verdict.Landed) change.outcome().verdict()).commit());
        return AcceptedBranch.fromSubmission(change.toSubmission()).analysis().pullRequest() != null
                && mirror.containsCommits(List.of(commit))
                && mirror.isAncestor(commit, branch.mainlineCommit());
    }

    /** Returns the change of the latest landing that {@code commit} reaches. It landed before any later commit existed. */
    private @Nullable ChangeId findLatestChange(String commit) throws GitException {
        return SquashedMessage.findChangeId(mirror.getGit()
                .runCommand(
                        "log",
                        "-1",
                        "--pretty=format:%B",
                        "--fixed-strings",
                        "--grep=" + SquashedMessage.CHANGE_ID_PREFIX,
                        commit)
                .output());
    }
}
