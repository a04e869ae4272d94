package io.mergeq.coordinator.ci;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.git.GitException;
import io.mergeq.git.ci.BuildCommit;
import io.mergeq.git.ci.BuildFence;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One leader's access to the branches of runs. Calls block. {@link BuildBranches} has the contract of the fence. */
interface BranchRemote {
    /** The branch of a run, which is still to be pushed, or the report of a run that has no tree. */
    sealed interface Preparation {}

    record Prepared(CiBranch branch) implements Preparation {}

    record Refused(BuildReport report) implements Preparation {}

    /** Writes the commit for {@code request} locally. It throws only for an error that would affect other requests too. */
    Preparation prepareBranch(BuildRequest request) throws GitException;

    /** Returns empty if a later leader owns the fence. */
    Optional<BuildFence> claimFence(long epoch, CiLedger ledger) throws GitException;

    Map<BuildId, String> listBranches() throws GitException;

    /** Describes those of the listed {@code tips} that a cluster has pushed. */
    List<BuildCommit.PushedBranch> readBranches(Map<BuildId, String> tips) throws GitException;

    /** Returns whether a queue of this cluster has pushed {@code branch}. */
    boolean isOfOwnCluster(BuildCommit.PushedBranch branch);

    BuildFence updateBranches(BuildFence fence, Map<BuildId, String> createdCommits, Set<BuildId> deletedIds)
            throws GitException;
}
