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
import org.jspecify.annotations.Nullable;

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
     * @param result the commit that lands it on {@code tip}; null if it does not land yet
     */
    public Optional<String> findProblem(
            GitChange change,
            List<String> ownCommits,
            Collection<String> pendingCommits,
            String tip,
            @Nullable String result)
            throws GitException {
        CommitSet own = graph.selectCommits(ownCommits);
        CommitSet pending = graph.selectCommits(pendingCommits);
        CommitSet otherCommits = graph.findAncestors(change.commit()).minus(own).minus(graph.findAncestors(tip));
        try {
            if (graph.findAncestors(change.commit())
                    .minus(graph.findAncestors(tip))
                    .isEmpty()) {
                requireNoDiscardedEdits(change, tip);
            }
            LandedCommits.Branch branch = landed.classifyCommits(change.commit(), tip, change.mergeBases());
            CommitSet unlisted =
                    branch.landings().values().stream().reduce(otherCommits.minus(pending), CommitSet::minus);
            CommitSet unlanded = branch.omitRemovedCommits(pending).minus(pending);
            if (change.mergeBases().isEmpty()) {
                // Without its merge bases, an unlisted commit may be one that a force-push removed from the mainline.
                unlanded = unlanded.minus(unlisted);
            }
            // The unlisted commits that are not its own were removed by a force-push.
            BranchRepair repair = new BranchRepair(
                    mirror, graph, branch, unlanded.minus(unlisted).plus(pending.intersect(otherCommits)), null);
            if (mergesCommits) {
                requireNoRemovedCommits(repair, unlisted, otherCommits);
            }
            landed.requireRecordedLandings(repair, own.intersect(unlanded));
            landed.requireNoReapplication(repair, own.intersect(unlanded));
            if (!unlanded.equals(own) || !otherCommits.isEmpty()) {
                GitChange current = BaseCalculator.createChange(change.branch(), repair, unlanded);
                requireSameResult(repair, change, current, unlanded.minus(own), own.minus(unlanded));
            }
            if (!otherCommits.isEmpty() && pending.isEmpty()) {
                requireOnlyOwnLines(repair, change);
            }
            if (result != null) {
                LostEditCheck.requireNoLostEdits(landed, repair, result, /* areMergesValid= */ true);
            }
            return Optional.empty();
        } catch (UnclearContentException e) {
            return Optional.of("the branch " + e.getMessage());
        }
    }

    /** A change without those of its own commits that have landed since its submission. */
    public record Remainder(GitChange change, List<String> ownCommits) {}

    /**
     * Returns what remains of {@code change} on {@code tip}, if some of {@code ownCommits} have landed. Its former diff may give the
     * same result now, but would land those commits again after their revert or removal. The parameters are those of
     * {@link #findProblem}, which still reports every other problem.
     */
    public Optional<Remainder> findRemainder(
            GitChange change, List<String> ownCommits, Collection<String> pendingCommits, String tip)
            throws GitException {
        CommitSet own = graph.selectCommits(ownCommits);
        CommitSet pending = graph.selectCommits(pendingCommits);
        try {
            LandedCommits.Branch branch = landed.classifyCommits(change.commit(), tip, change.mergeBases());
            CommitSet unlanded = branch.omitRemovedCommits(pending).minus(pending);
            if (unlanded.isEmpty()
                    || unlanded.equals(own)
                    || !unlanded.minus(own).isEmpty()) {
                return Optional.empty();
            }
            GitChange current = BaseCalculator.createChange(
                    change.branch(), new BranchRepair(mirror, graph, branch, unlanded.plus(pending), null), unlanded);
            return Optional.of(new Remainder(
                    change.withBaseOf(current),
                    ownCommits.stream().filter(unlanded::contains).toList()));
        } catch (UnclearContentException e) {
            return Optional.empty();
        }
    }

    /** {@code tip} reaches the head of {@code change}, which would be marked as landed if the merge had kept any of its edits. */
    private void requireNoDiscardedEdits(GitChange change, String tip) throws GitException {
        String base = merger.computeBaseTree(change);
        if (!merger.mergeTrees(base, tip, change.commit()).hasTree(mirror.readTreeId(tip))) {
            throw new UnclearContentException(
                    "was merged into the mainline without its edits of "
                            + ModifiedPaths.formatPaths(
                                    ModifiedPaths.listPaths(mirror.getGit(), base, change.commit())),
                    BranchRepair.formatReset(tip)
                            + BranchRepair.formatRangeCopy(change.commit(), change.baseCommits()));
        }
    }

    /** A merge commit adds every ancestor of the branch to the mainline. */
    private void requireNoRemovedCommits(BranchRepair repair, CommitSet unlisted, CommitSet otherCommits)
            throws GitException {
        CommitSet removed = unlisted;
        for (Map.Entry<Commit, CommitSet> landing : repair.branch().landings().entrySet()) {
            // A merge that does not reach the commits which it lists has been rewritten.
            if (landing.getKey().parents().size() > 1) {
                removed = removed.plus(landing.getValue().intersect(otherCommits));
            }
        }
        if (!removed.isEmpty()) {
            throw repair.createRefusal("contains commit " + Iterables.getLast(removed.listIds())
                    + ", which a force-push removed from the mainline");
        }
    }

    private void requireSameResult(
            BranchRepair repair, GitChange change, GitChange current, CommitSet missingCommits, CommitSet landedCommits)
            throws GitException {
        if (change.baseCommits().equals(current.baseCommits())
                && change.computedBase().merges().equals(current.computedBase().merges())) {
            return;
        }
        String tip = repair.branch().tip();
        String tree = mirror.readTreeId(tip);
        TreeMerger.Merge actual = merger.mergeChange(tree, tip, change);
        TreeMerger.Merge expected = merger.mergeChange(tree, tip, current);
        if (actual.clean() ? expected.hasTree(actual.tree()) : missingCommits.isEmpty()) {
            return;
        }
        if (!missingCommits.isEmpty()) {
            String problem = "is based on commit " + Iterables.getLast(missingCommits.listIds())
                    + " of another change, which was reverted or is not on the mainline";
            throw missingCommits.intersect(repair.commits()).isEmpty()
                    ? repair.createRefusal(problem)
                    : repair.createRefusal(problem, missingCommits);
        }
        throw repair.createRefusal(
                landedCommits.isEmpty()
                        ? "has another base than at its submission, because commits of other changes have landed"
                        : "contains commit " + Iterables.getLast(landedCommits.listIds())
                                + ", which has landed since its submission");
    }

    /** A union merge resolves a conflict by keeping the lines of both sides, including those of the base. */
    private void requireOnlyOwnLines(BranchRepair repair, GitChange change) throws GitException {
        String tip = repair.branch().tip();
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
            throw repair.createUnionRefusal(
                    "would add lines of other changes to " + ModifiedPaths.formatPaths(unionPaths) + " (merge=union)");
        }
    }

    private String writeCommit(String tree) throws GitException {
        return new CommitWriter(mirror).writeInternalCommit(tree, List.of(), ChangeApplier.TRIAL_TIME_S, "");
    }
}
