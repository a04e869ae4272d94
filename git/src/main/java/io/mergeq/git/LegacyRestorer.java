package io.mergeq.git;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Gives one build the tree that a leader of release 0.3 or 0.4 lands. Such a leader merges the landed commits of a branch again if
 * it takes them for reverted, so this class must repeat its decisions, including the wrong ones. Only its requests name those commits.
 *
 * <p>The head is never restored. That leader then refuses to land it, which is better than its guess.
 */
public final class LegacyRestorer {
    /** The message of a passed build whose tree has restored commits. */
    public static final String RESTORATION_MESSAGE = "the tree includes reverted commits of the branch";

    private static final int MAX_INSPECTED_COMMITS = 100;

    private final Mirror mirror;
    private final TreeMerger merger;
    private boolean restoredDependency;
    private boolean omittedFromHead;

    /** A {@code commit} of a branch, and the commit that has its content. */
    private record SquashedBase(String commit, String landing) {}

    public LegacyRestorer(Mirror mirror) {
        this.mirror = mirror;
        this.merger = new TreeMerger(mirror);
    }

    /** Returns {@code report} of the build of {@code request}, with what a leader must know of the restorations. */
    public BuildReport amendReport(BuildRequest request, BuildReport report) {
        if (omittedFromHead && report.result() == BuildResult.FAILED) {
            return new ApplyResult.Failure(
                            request.head().id(),
                            "its build failed without the reverted commits of its branch; submit it again once every coordinator is upgraded")
                    .toBuildReport();
        }
        // A later leader restores nothing, and builds the head again.
        return restoredDependency && !omittedFromHead && report.result() == BuildResult.PASSED
                ? new BuildReport(BuildResult.PASSED, List.of(), RESTORATION_MESSAGE)
                : report;
    }

    static boolean namesLandedCommits(GitChangeProto.GitChange change) {
        return change.hasStackParent() || change.getSquashedBasesCount() > 0;
    }

    /** Returns the tree onto which {@code change} is merged, if {@code tip} precedes it in a build on {@code mainlineCommit}. */
    String restoreBases(GitChangeProto.GitChange change, boolean isHead, String mainlineCommit, String tip)
            throws GitException {
        String tipTree = mirror.readTreeId(tip);
        String tree = tipTree;
        for (SquashedBase base : listSquashedBases(change, tip)) {
            TreeMerger.Merge merge = merger.mergeCommit(tree, List.of(mainlineCommit), base.commit());
            Set<String> paths = listMergedPaths(tree, merge);
            if (merge.clean() && !paths.isEmpty() && isReverted(base, tip, paths)) {
                tree = merge.tree();
            }
        }
        if (isHead) {
            omittedFromHead = !tree.equals(tipTree);
            return tipTree;
        }
        restoredDependency |= !tree.equals(tipTree);
        return tree;
    }

    private List<SquashedBase> listSquashedBases(GitChangeProto.GitChange change, String tip) throws GitException {
        List<SquashedBase> bases = new ArrayList<>();
        change.getSquashedBasesList()
                .forEach(base -> bases.add(new SquashedBase(base.getCommit(), base.getMainlineCommit())));
        if (change.hasStackParent()) {
            ChangeId parent = new ChangeId(change.getStackParent().getChange());
            List<String> fields = mirror.getGit()
                    .runCommand(
                            "log",
                            "-z",
                            "--format=%H%x00%(trailers:key=Mergeq-Change-Id)",
                            "--fixed-strings",
                            "--grep=" + parent.value(),
                            change.getCommit() + ".." + tip)
                    .splitFields();
            String landing = Lists.partition(fields, 2).stream()
                    .filter(row -> parent.equals(SquashedMessage.findChangeId(row.get(1))))
                    .map(row -> row.get(0))
                    .findFirst()
                    .orElse(change.getCommit());
            change.getStackParent()
                    .getBaseCommitsList()
                    .forEach(commit -> bases.add(new SquashedBase(commit, landing)));
        }
        return bases;
    }

    /** Returns whether the merge of {@code base} modifies one of {@code paths} directly after some commit that edited it. */
    private boolean isReverted(SquashedBase base, String tip, Set<String> paths) throws GitException {
        if (!mirror.containsCommits(List.of(base.landing())) || !mirror.isAncestor(base.landing(), tip)) {
            return true;
        }
        List<String> commits = mirror.getGit()
                .runCommand("rev-list", "--first-parent", "--reverse", base.landing() + ".." + tip)
                .output()
                .lines()
                .toList();
        List<Set<String>> modifiedPaths = ModifiedPaths.readPaths(mirror.getGit(), base.landing(), commits);
        int inspectedCount = 0;
        for (int index = 0; index < commits.size(); index++) {
            Set<String> editedPaths = Sets.intersection(modifiedPaths.get(index), paths);
            if (editedPaths.isEmpty()) {
                continue;
            }
            String tree = mirror.readTreeId(commits.get(index));
            if (++inspectedCount > MAX_INSPECTED_COMMITS
                    || listMergedPaths(tree, merger.mergeCommit(tree, List.of(base.landing()), base.commit())).stream()
                            .anyMatch(editedPaths::contains)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the paths of {@code tree} that {@code merge} modifies without a conflict. */
    private Set<String> listMergedPaths(String tree, TreeMerger.Merge merge) throws GitException {
        List<String> paths = mirror.getGit()
                .runCommand("diff-tree", "-r", "-z", "--name-only", tree, merge.tree())
                .splitFields();
        return Sets.difference(Set.copyOf(paths), Set.copyOf(merge.conflictingPaths()));
    }
}
