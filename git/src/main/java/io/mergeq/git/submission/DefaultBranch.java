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

    /**
     * What the default branch lacks.
     *
     * @param recorded the commits that force-pushes have removed
     * @param unrecorded the commits that it has lost since its queue last followed it: by a force-push, a rollback or an outdated read
     */
    public record Removals(List<RemovedCommit> recorded, List<RemovedCommit> unrecorded) {
        public static final Removals NONE = new Removals(List.of(), List.of());
    }

    /** Fetches the default branch, and compares it with its queue. */
    public Removals readCurrentRemovals(Mirror mirror) throws GitException {
        Mirror view = mirror.withRefs(refs);
        MoveRecords records = new MoveRecords(view);
        String tip;
        try {
            tip = view.fetchMainline();
        } catch (GitException e) {
            // A default branch that is gone must not stop the other queues.
            if (RemoteRefs.readRefsWithOptionalMainline(view, RemoteRefs.FENCE_REF)
                    .hasMainline()) {
                throw e;
            }
            return mayHaveRecords
                    ? new Removals(records.readRemovedCommits(mirror.fetchMainline()), List.of())
                    : Removals.NONE;
        }
        return new Removals(
                mayHaveRecords ? records.readRemovedCommits(tip) : List.of(),
                tip.equals(commit) ? List.of() : records.findRemovedCommits(commit, tip));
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
