package io.mergeq.git.submission;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.history.MoveRecords.RemovedCommit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The other queues of a queue's repository. A commit that a force-push has removed from one of their branches must not land through this one.
 *
 * @param commits the tips that they have recorded
 * @param mayHaveRecords whether one of them has followed a force-push, or the cluster was restored
 */
public record OtherQueues(Optional<DefaultBranch> defaultBranch, List<String> commits, boolean mayHaveRecords) {
    public static final OtherQueues NONE = new OtherQueues(Optional.empty(), List.of(), false);

    /**
     * Returns the elements of {@code records}, from {@link MoveRecords#readRemovalsOfOtherBranches}, that keep the branch at {@code head} from
     * landing. A commit that another mainline still has belongs there, as after the reset of a branch that was cut too late.
     */
    public List<RemovedCommit> selectRemovals(
            Mirror mirror, List<RemovedCommit> records, String head, Collection<String> ownCommits)
            throws GitException {
        Set<String> ids = Set.copyOf(ownCommits);
        List<RemovedCommit> removals = new ArrayList<>();
        // A merge commit has added the branch's own commits to that mainline, so each has a record too.
        Set<String> repeatedIds = records.stream()
                .filter(removed -> removed.isLandingOf(head))
                .flatMap(removed -> removed.listedCommits().stream())
                .collect(Collectors.toSet());
        for (RemovedCommit removed : records) {
            if (removed.containsAny(ids)
                    && !removed.isLandingOf(head)
                    && !repeatedIds.contains(removed.id())
                    && !reachesCommit(mirror, removed.id())) {
                removals.add(removed);
            }
        }
        return removals;
    }

    /** Returns whether the recorded tip of one of these queues contains {@code commit}. */
    boolean reachesCommit(Mirror mirror, String commit) throws GitException {
        if (commits.isEmpty()) {
            return false;
        }
        // One deleted branch makes the fetch fail, and only the present tips then count.
        mirror.tryFetchCommits(commits);
        return mirror.containsCommits(List.of(commit))
                && mirror.getGit()
                        .runWithInput(
                                commit + "\n^" + String.join("\n^", commits) + "\n",
                                "rev-list",
                                "--max-count=1",
                                "--ignore-missing",
                                "--stdin")
                        .output()
                        .isEmpty();
    }
}
