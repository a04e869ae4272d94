package io.mergeq.git.history;

import com.google.common.collect.Iterables;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks that the diff which was fixed at a change's submission is still its own diff on a later mainline. Not thread-safe. */
public final class OwnDiffCheck {
    private final Mirror mirror;
    private final TreeMerger merger;
    private final LandedCommits landed;
    private final CommitGraph graph;
    private final boolean mergesCommits;

    /** {@code landed} has the commits of the changes, and each mainline commit on which they are checked. */
    public OwnDiffCheck(Mirror mirror, LandedCommits landed, boolean mergesCommits) {
        this.mirror = mirror;
        this.merger = new TreeMerger(mirror);
        this.landed = landed;
        this.graph = landed.getGraph();
        this.mergesCommits = mergesCommits;
    }

    /**
     * Returns why {@code change}, which consisted of {@code ownCommits}, must not land on {@code tip}.
     *
     * @param pendingCommits the own commits of its pending stack ancestors
     */
    public Optional<String> findProblem(
            GitChange change, List<String> ownCommits, Collection<String> pendingCommits, String tip)
            throws GitException {
        CommitSet own = graph.selectCommits(ownCommits);
        CommitSet pending = graph.selectCommits(pendingCommits);
        CommitSet otherCommits = graph.findAncestors(change.commit()).minus(own).minus(graph.findAncestors(tip));
        try {
            LandedCommits.Branch branch = landed.classifyCommits(change.commit(), tip, change.mergeBases());
            CommitSet unlisted =
                    branch.landings().values().stream().reduce(otherCommits.minus(pending), CommitSet::minus);
            if (mergesCommits) {
                requireNoRemovedCommits(branch, unlisted, otherCommits);
            }
            CommitSet unlanded = branch.omitRemovedCommits(pending).minus(pending);
            if (change.mergeBases().isEmpty()) {
                // Without its merge bases, an unlisted commit may be one that a force-push removed from the mainline.
                unlanded = unlanded.minus(unlisted);
            }
            landed.requireRecordedLandings(branch, own.intersect(unlanded));
            landed.requireNoReapplication(branch, own.intersect(unlanded));
            if (!unlanded.equals(own) || !otherCommits.isEmpty()) {
                GitChange current = BaseCalculator.createChange(mirror, graph, change.branch(), branch, unlanded);
                requireSameResult(change, current, tip, unlanded.minus(own), own.minus(unlanded));
            }
            if (!otherCommits.isEmpty() && pending.isEmpty()) {
                requireOnlyOwnLines(change, tip);
            }
            return Optional.empty();
        } catch (UnclearContentException e) {
            return Optional.of("the branch " + e.getMessage());
        }
    }

    /** A merge commit adds every ancestor of the branch to the mainline. */
    private void requireNoRemovedCommits(LandedCommits.Branch branch, CommitSet unlisted, CommitSet otherCommits) {
        CommitSet removed = unlisted;
        for (Map.Entry<Commit, CommitSet> landing : branch.landings().entrySet()) {
            // A merge that does not reach the commits which it lists has been rewritten.
            if (landing.getKey().parents().size() > 1) {
                removed = removed.plus(landing.getValue().intersect(otherCommits));
            }
        }
        if (!removed.isEmpty()) {
            throw new UnclearContentException("contains commit " + Iterables.getLast(removed.listIds())
                    + ", which a force-push removed from the mainline");
        }
    }

    private void requireSameResult(
            GitChange change, GitChange current, String tip, CommitSet missingCommits, CommitSet landedCommits)
            throws GitException {
        if (change.baseCommits().equals(current.baseCommits())
                && change.computedBase().merges().equals(current.computedBase().merges())) {
            return;
        }
        String tree = mirror.readTreeId(tip);
        TreeMerger.Merge actual = merger.mergeChange(tree, tip, change);
        TreeMerger.Merge expected = merger.mergeChange(tree, tip, current);
        if (actual.clean() ? expected.hasTree(actual.tree()) : missingCommits.isEmpty()) {
            return;
        }
        if (!missingCommits.isEmpty()) {
            throw new UnclearContentException("is based on commit " + Iterables.getLast(missingCommits.listIds())
                    + " of another change, which was reverted or is not on the mainline");
        }
        throw new UnclearContentException(
                landedCommits.isEmpty()
                        ? "has another base than at its submission, because commits of other changes have landed"
                        : "contains commit " + Iterables.getLast(landedCommits.listIds())
                                + ", which has landed since its submission");
    }

    /** A union merge resolves a conflict by keeping the lines of both sides, including those of the base. */
    private void requireOnlyOwnLines(GitChange change, String tip) throws GitException {
        String base = writeCommit(merger.computeBaseTree(change));
        Diff ownDiff = new Diff(base, change.commit());
        List<String> unionPaths = merger.findUnionPaths(
                tip, ModifiedPaths.readPaths(mirror.getGit(), List.of(ownDiff)).get(0));
        if (unionPaths.isEmpty()) {
            return;
        }
        TreeMerger.Merge merge = merger.mergeChange(mirror.readTreeId(tip), tip, change);
        List<LineChanges> changes =
                LineChanges.readChanges(mirror.getGit(), List.of(new Diff(tip, writeCommit(merge.tree())), ownDiff));
        if (merge.clean() && !changes.isEmpty() && !changes.get(0).addsOnlyLinesOf(changes.get(1))) {
            throw new UnclearContentException(
                    "would add lines of other changes to " + ModifiedPaths.formatPaths(unionPaths) + " (merge=union)");
        }
    }

    private String writeCommit(String tree) throws GitException {
        return new CommitWriter(mirror).writeInternalCommit(tree, List.of(), ChangeApplier.TRIAL_TIME_S, "");
    }
}
