package io.mergeq.git.submission;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.SubmissionLog;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a branch that would bring back a landed change that a force-push removed. Its author may not know of the force-push, whose
 * purpose may have been to remove a secret.
 *
 * @param state the queue before the fetch of {@code branch}
 */
record RemovedLandings(
        Mirror mirror, SubmissionQueue queue, CommitOptions options, SubmissionLog.Read state, FetchedBranch branch) {
    /**
     * Throws if one of {@code ownCommits} is a landing, or had landed.
     *
     * @param ownCommits own commits of the branch that no commit of the mainline lists
     * @param forkPoint a mainline commit that precedes them
     */
    void requireNoRemovedCommits(CommitSet ownCommits, String forkPoint) throws GitException {
        Map<String, ChangeId> idsByCommit =
                ownCommits.isEmpty() || !mayBeRewritten() ? Map.of() : findLandedChanges(ownCommits, forkPoint);
        for (Commit commit : ownCommits) {
            ChangeId id = isLanding(commit) ? commit.change() : idsByCommit.get(commit.id());
            if (id != null && !commit.parents().isEmpty()) {
                List<String> paths = ModifiedPaths.listPaths(
                        mirror.getGit(), commit.parents().get(0), commit.id());
                throw new InvalidBranchException(
                        branch.name(),
                        "contains commit " + commit.id() + " of change " + id
                                + ", which a force-push removed from the mainline (" + ModifiedPaths.formatPaths(paths)
                                + "); cherry-pick the commits that should land onto the mainline, and submit them");
            }
        }
    }

    private boolean mayBeRewritten() {
        return state.mainlineRewritten()
                || (!branch.mainlineCommit().equals(state.mainlineCommit())
                        && queue.findIntent(branch.mainlineCommit()).isEmpty());
    }

    /** A restored queue lacks the record, but a cherry-pick of a landing has another committer. */
    private boolean isLanding(Commit commit) {
        ChangeId id = commit.change();
        if (id == null) {
            return false;
        }
        FinalChange change = queue.findFinalChange(id);
        return (state.restored() && commit.committer().equals(options.committer()))
                || (change != null
                        && change.outcome().verdict() instanceof Verdict.Landed landed
                        && commit.id().equals(landed.commit()));
    }

    /** Maps {@code commits} to the changes that landed them. Submitting the very commit of such a change lands it again. */
    private Map<String, ChangeId> findLandedChanges(CommitSet commits, String forkPoint) throws GitException {
        ChangeId earlierId = findLatestChange(forkPoint);
        Map<String, ChangeId> idsByCommit = new HashMap<>();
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
        changes.forEach(
                change -> change.analysis().ownCommits().forEach(id -> idsByCommit.putIfAbsent(id, change.getId())));
        changes.stream()
                .filter(change -> change.change().commit().equals(branch.tip().id()))
                .forEach(change -> change.analysis().ownCommits().forEach(idsByCommit::remove));
        return idsByCommit;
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
