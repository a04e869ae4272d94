package io.mergeq.coordinator.ci;

import io.mergeq.coordinator.landing.QueueLineage;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ResourceErrors;
import io.mergeq.git.ci.BuildBranches;
import io.mergeq.git.ci.BuildCommit;
import io.mergeq.git.ci.BuildFence;
import io.mergeq.git.landing.FenceOwner;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The branches on a real remote, for the leader of {@code term}. Their trees come from the {@link ChangeApplier} that workers and landings use. */
record GitBranchRemote(
        Mirror mirror, CommitOptions options, String lineage, QueueName queue, long term, InstantSource clock)
        implements BranchRemote {
    @Override
    public Preparation prepareBranch(BuildRequest request) throws GitException {
        String base = Objects.requireNonNull(request.mainlineCommit());
        List<String> checks = Objects.requireNonNull(request.job()).checks();
        if (!mirror.tryFetchCommits(ChangeApplier.listRequiredCommits(base, request.changes()))) {
            return new Refused(
                    CiReports.createReport(BuildResult.CANCELLED, "the repository lacks a commit of the run's tree"));
        }
        int generation = mirror.getGeneration();
        ApplyResult applied;
        try {
            applied =
                    new ChangeApplier(mirror).applyFetchedChanges(base, request.changes(), ChangeApplier.TRIAL_TIME_S);
        } catch (GitException e) {
            if (!mirror.isIntactSince(generation) || ResourceErrors.namesFullDisk(String.valueOf(e.getMessage()))) {
                throw e;
            }
            return new Refused(
                    CiReports.createReport(BuildResult.LOST, "cannot create the run's tree: " + e.getMessage()));
        }
        if (applied.failure() != null) {
            return new Refused(applied.failure().toBuildReport());
        }
        String commit = new BuildCommit(
                        request.id(),
                        lineage,
                        queue,
                        base,
                        mirror.readTreeId(applied.tip()),
                        checks,
                        request.targets(),
                        request.quarantinedTests(),
                        request.listQuarantinedPairs())
                .writeCommit(mirror, options, getTimeS());
        return new Prepared(new CiBranch(request.id(), commit, checks, clock.millis(), 0));
    }

    @Override
    public Optional<BuildFence> claimFence(long epoch, CiLedger ledger) throws GitException {
        return new BuildBranches(mirror).claimFence(new FenceOwner(lineage, epoch), term, ledger, getTimeS());
    }

    @Override
    public Map<BuildId, String> listBranches() throws GitException {
        return new BuildBranches(mirror).listBranches();
    }

    @Override
    public List<BuildCommit.PushedBranch> readBranches(Map<BuildId, String> tips) throws GitException {
        List<BuildCommit.PushedBranch> branches = new ArrayList<>();
        mirror.fetchCommits(tips.values());
        for (Map.Entry<BuildId, String> tip : tips.entrySet()) {
            BuildCommit.readBranch(mirror, tip.getKey(), tip.getValue()).ifPresent(branches::add);
        }
        return branches;
    }

    @Override
    public boolean isOfOwnCluster(BuildCommit.PushedBranch branch) {
        return QueueLineage.getClusterLineage(branch.lineage()).equals(QueueLineage.getClusterLineage(lineage));
    }

    @Override
    public BuildFence updateBranches(BuildFence fence, Map<BuildId, String> createdCommits, Set<BuildId> deletedIds)
            throws GitException {
        return new BuildBranches(mirror).updateBranches(fence, createdCommits, deletedIds, getTimeS());
    }

    private long getTimeS() {
        return clock.instant().getEpochSecond();
    }
}
