package io.mergeq.git.history;

import com.google.common.collect.Lists;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.ComputedBase;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the base of a branch's own diff: the merge of its other commits, in which each landing counts as a descendant of the
 * commits that it holds. Git lacks that ancestry, so its merges apply squashed commits a second time.
 */
public final class BaseCalculator {
    private final BranchRepair repair;
    private final Mirror mirror;
    private final TreeMerger merger;
    private final CommitGraph graph;
    private final LandedCommits.Branch branch;
    private final CommitSet ownCommits;
    private final CommitSet otherCommits;

    /** The landings that count as descendants of their commits. */
    private final Map<Commit, CommitSet> landings;

    private final List<ComputedBase.Step> steps = new ArrayList<>();
    private boolean hasConflictingTips;

    private BaseCalculator(BranchRepair repair, CommitSet ownCommits, Map<Commit, CommitSet> landings) {
        this.repair = repair;
        this.mirror = repair.mirror();
        this.merger = new TreeMerger(mirror);
        this.graph = repair.graph();
        this.branch = repair.branch();
        this.ownCommits = ownCommits;
        this.otherCommits = graph.findAncestors(branch.head()).minus(ownCommits).addAncestors();
        this.landings = landings;
    }

    /**
     * Returns the change {@code name} that consists of {@code ownCommits} of the branch of {@code repair}.
     *
     * @throws UnclearContentException if no base separates them from the other commits
     */
    public static GitChange createChange(String name, BranchRepair repair, CommitSet ownCommits) throws GitException {
        LandedCommits.Branch branch = repair.branch();
        return ownCommits.isEmpty()
                ? new GitChange(name, branch.head(), List.of(branch.head()))
                : new BaseCalculator(repair, ownCommits, branch.mergedLandings()).computeChange(name);
    }

    private GitChange computeChange(String name) throws GitException {
        for (Commit commit : ownCommits.minus(otherCommits)) {
            if (commit.parents().size() > 1 && !landings.isEmpty()) {
                checkMerge(commit);
            }
        }
        steps.clear();
        hasConflictingTips = false;
        List<String> baseCommits = findIndependentTips(otherCommits);
        if (baseCommits.isEmpty()) {
            throw repair.createRefusal("has no commit in common with the mainline");
        }
        CommitSet mergeBases =
                graph.findAncestors(branch.head()).intersect(branch.mainline()).findTips();
        CommitSet revertedCommits = ownCommits.intersect(otherCommits);
        String base = revertCommits(mergeTips(otherCommits), revertedCommits.minus(addVirtualAncestors(mergeBases)));
        boolean differsFromGit = !steps.isEmpty() && !base.equals(findTreeOfGitMerge(baseCommits));
        if (hasConflictingTips && !differsFromGit) {
            // Git's own virtual base also represents the conflicts that have no markers.
            steps.clear();
        }
        return new GitChange(
                name,
                branch.head(),
                baseCommits,
                otherCommits.findTips().minus(graph.selectCommits(baseCommits)).listIds(),
                mergeBases.listIds(),
                new ComputedBase(steps, revertedCommits.listIds(), differsFromGit),
                "",
                "",
                "",
                null,
                false);
    }

    private @Nullable String findTreeOfGitMerge(List<String> commits) throws GitException {
        try {
            return new BaseCalculator(repair, ownCommits, Map.of())
                    .mergeTips(graph.selectCommits(commits).addAncestors());
        } catch (UnclearContentException e) {
            return null;
        }
    }

    /** A reverted change can precede a landed one. Its commits are removed from {@code base}, so that they land again. */
    private String revertCommits(String base, CommitSet commits) throws GitException {
        String result = base;
        for (Commit commit : Lists.reverse(commits.stream().toList())) {
            String problem = "contains the reverted commit " + commit.id()
                    + ", which cannot be separated from the later commits of other changes";
            if (commit.parents().size() == 1) {
                TreeMerger.Merge merge =
                        addStep(commit.id(), result, commit.parents().get(0));
                if (!merge.clean()) {
                    throw repair.createRefusal(problem + " (" + merge.describeFailure() + ")");
                }
                result = merge.tree();
            } else if (!merger.isAutomaticMerge(commit.id(), commit.parents())) {
                throw repair.createRefusal(problem);
            }
        }
        return result;
    }

    /** Throws if the author's merge {@code commit} is wrong because git did not know which commits a landing holds. */
    private void checkMerge(Commit commit) throws GitException {
        String expectedTree = commit.parents().get(0);
        String gitTree = expectedTree;
        Set<String> expectedConflicts = new HashSet<>();
        Set<String> gitConflicts = new HashSet<>();
        for (int index = 1; index < commit.parents().size(); index++) {
            List<String> earlierParents = commit.parents().subList(0, index);
            String parent = commit.parents().get(index);
            CommitSet ours = graph.selectCommits(earlierParents).addAncestors();
            CommitSet theirs = graph.findAncestors(parent);
            CommitSet common = addVirtualAncestors(ours).intersect(addVirtualAncestors(theirs));
            if (common.isEmpty() || (commit.parents().size() == 2 && common.equals(ours.intersect(theirs)))) {
                return;
            }
            // A landing does not hold the reverted commits below its own.
            String base = revertCommits(
                    mergeTips(common), common.intersect(ownCommits).minus(ours.intersect(theirs)));
            TreeMerger.Merge expected = merger.mergeTrees(base, expectedTree, parent);
            TreeMerger.Merge git = merger.mergeCommit(mirror.readTreeId(gitTree), earlierParents, parent);
            if (ours.intersect(theirs).isEmpty()
                    && listModifiedPaths(git.tree(), commit.id()).containsAll(listModifiedPaths(gitTree, git.tree()))) {
                // The commit has no edit of git's merge. Its author has moved an imported history into a directory.
                return;
            }
            expectedTree = expected.tree();
            gitTree = git.tree();
            expectedConflicts.addAll(expected.conflictingPaths());
            gitConflicts.addAll(git.conflictingPaths());
        }
        Set<String> paths = new MergeErrors(mirror)
                .findPaths(
                        new TreeMerger.Merge(
                                expectedTree, expectedConflicts.isEmpty(), List.copyOf(expectedConflicts), ""),
                        new TreeMerger.Merge(gitTree, gitConflicts.isEmpty(), List.copyOf(gitConflicts), ""),
                        commit.id(),
                        branch.head());
        if (!paths.isEmpty()) {
            throw repair.createMergeRefusal("contains the merge " + commit.id()
                    + ", in which git applied squashed commits a second time to " + ModifiedPaths.formatPaths(paths));
        }
    }

    private Set<String> listModifiedPaths(String oldTree, String newTree) throws GitException {
        return new TreeSet<>(mirror.getGit()
                .runCommand("diff-tree", "-r", "-z", "--name-only", oldTree, newTree)
                .splitFields());
    }

    /**
     * Returns the commit or tree that combines {@code commits}, which include their ancestors. As in git's virtual merge base, a
     * conflict keeps its markers, so a merge with this base is clean there only if both sides have resolved it equally.
     */
    private String mergeTips(CommitSet commits) throws GitException {
        List<String> tips = findIndependentTips(commits);
        if (tips.isEmpty()) {
            return new CommitWriter(mirror).writeEmptyTree();
        }
        String result = tips.get(0);
        CommitSet merged = findVirtualAncestors(result);
        for (String tip : tips.subList(1, tips.size())) {
            CommitSet ancestors = findVirtualAncestors(tip);
            TreeMerger.Merge merge = addStep(mergeTips(merged.intersect(ancestors)), result, tip);
            if (!merge.error().isEmpty()) {
                throw repair.createRefusal("is based on the commits " + tips.get(0) + " and " + tip
                        + ", which do not merge (" + merge.error() + ")");
            }
            hasConflictingTips |= !merge.clean();
            result = merge.tree();
            merged = merged.plus(ancestors);
        }
        return result;
    }

    private TreeMerger.Merge addStep(String base, String ours, String theirs) throws GitException {
        TreeMerger.Merge merge = merger.mergeTrees(base, ours, theirs);
        steps.add(new ComputedBase.Step(base, ours, theirs, merge.tree()));
        return merge;
    }

    /** Returns the tips of {@code commits} that no landing among them holds. Those on the mainline are last. */
    private List<String> findIndependentTips(CommitSet commits) {
        CommitSet tips = commits.findTips().minus(findLandedSources(commits));
        return Stream.concat(tips.minus(branch.mainline()).stream(), tips.intersect(branch.mainline()).stream())
                .map(Commit::id)
                .toList();
    }

    private CommitSet findVirtualAncestors(String commit) {
        return addVirtualAncestors(graph.selectCommits(List.of(commit)));
    }

    private CommitSet addVirtualAncestors(CommitSet commits) {
        CommitSet ancestors = commits.addAncestors();
        return ancestors.plus(findLandedSources(ancestors));
    }

    /** Returns the other commits that the landings among {@code commits} hold, and their ancestors. */
    private CommitSet findLandedSources(CommitSet commits) {
        return landings.entrySet().stream()
                .filter(entry -> commits.contains(entry.getKey().id()))
                .map(Map.Entry::getValue)
                .reduce(graph.selectCommits(List.of()), CommitSet::plus)
                .intersect(otherCommits)
                .addAncestors();
    }
}
