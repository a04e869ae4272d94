package io.mergeq.git.submission;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.history.CommitGraph.CommitSet;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.history.MoveRecords.RemovedCommit;
import io.mergeq.git.landing.RemoteRefs;
import java.util.ArrayList;
import java.util.List;

/**
 * The queue of a repository's default branch, as the repository's other queues see it. Their branches are cut from it, so a commit that a
 * force-push removed from it must not land on them either.
 *
 * @param commit the tip that the queue has recorded
 * @param mayHaveRecords whether the queue has followed a force-push, or was restored
 */
public record DefaultBranch(QueueRefs refs, String commit, boolean mayHaveRecords) {
    /** Returns the commits that force-pushes removed from the default branch, as far as they concern {@code branch}. */
    List<RemovedCommit> readRemovedCommits(Mirror mirror, FetchedBranch branch, CommitSet ownCommits)
            throws GitException {
        Mirror view = mirror.withRefs(refs);
        boolean hasCommit = view.tryFetchCommits(List.of(commit));
        List<RemovedCommit> commits = new ArrayList<>();
        if (mayHaveRecords) {
            commits.addAll(new MoveRecords(view).readRemovedCommits(hasCommit ? commit : view.fetchMainline()));
        }
        if (hasCommit) {
            listUnrecordedRemovals(view, branch, ownCommits)
                    .forEach(id -> commits.add(new RemovedCommit(id, null, List.of())));
        }
        commits.removeIf(removed -> removed.isLandingOf(branch.tip().id()));
        return commits;
    }

    /** Fetches the default branch, and returns what force-pushes have removed from it, including those that its queue has not seen. */
    public List<RemovedCommit> readCurrentRemovals(Mirror mirror) throws GitException {
        Mirror view = mirror.withRefs(refs);
        String tip;
        try {
            tip = view.fetchMainline();
        } catch (GitException e) {
            // A default branch that is gone must not stop the other queues.
            if (RemoteRefs.readRefsWithOptionalMainline(view, RemoteRefs.FENCE_REF)
                    .hasMainline()) {
                throw e;
            }
            return mayHaveRecords ? new MoveRecords(view).readRemovedCommits(mirror.fetchMainline()) : List.of();
        }
        MoveRecords records = new MoveRecords(view);
        List<RemovedCommit> commits = new ArrayList<>(mayHaveRecords ? records.readRemovedCommits(tip) : List.of());
        if (!tip.equals(commit)) {
            commits.addAll(records.findRemovedCommits(commit, tip));
        }
        return commits;
    }

    /** An idle queue records a force-push minutes later. This reads the remote only if the branch has commits of the default branch. */
    private List<String> listUnrecordedRemovals(Mirror view, FetchedBranch branch, CommitSet ownCommits)
            throws GitException {
        String base = view.getGit()
                .runUnchecked("", List.of("merge-base", commit, branch.tip().id()))
                .output()
                .strip();
        return ownCommits.contains(base)
                ? view.getGit()
                        .runCommand("rev-list", base, "^" + view.fetchMainline(), "^" + branch.mainlineCommit())
                        .output()
                        .lines()
                        .toList()
                : List.of();
    }
}
