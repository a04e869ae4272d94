package io.mergeq.git;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells a revert of landed content from a later edit of it. After a revert, the content merges again and modifies files. */
final class RevertDetector {
    /** With more edits than this, the content counts as reverted, so the merge has the result that it has in git. */
    private static final int MAX_INSPECTED_COMMITS = 100;

    private final Mirror mirror;
    private final TreeMerger merger;

    RevertDetector(Mirror mirror) {
        this.mirror = mirror;
        this.merger = new TreeMerger(mirror);
    }

    /** Returns whether a commit up to {@code tip} undid some of the content of {@code base} in {@code paths}. */
    boolean isReverted(GitChange.SquashedBase base, String tip, Set<String> paths) throws GitException {
        String landing = base.mainlineCommit();
        if (!mirror.containsCommits(List.of(landing)) || !mirror.isAncestor(landing, tip)) {
            // A rewrite of the mainline has removed the content.
            return true;
        }
        List<String> commits = mirror.getGit()
                .runCommand("rev-list", "--first-parent", "--reverse", landing + ".." + tip)
                .output()
                .lines()
                .toList();
        List<Set<String>> modifiedPaths = ModifiedPaths.readPaths(mirror.getGit(), landing, commits);
        int inspectedCount = 0;
        for (int index = 0; index < commits.size(); index++) {
            Set<String> editedPaths = Sets.intersection(modifiedPaths.get(index), paths);
            if (!editedPaths.isEmpty()
                    && (++inspectedCount > MAX_INSPECTED_COMMITS
                            || restoresContent(base, commits.get(index), editedPaths))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the paths in which {@code merge} differs from {@code tree} or has a conflict. */
    Set<String> listAffectedPaths(String tree, TreeMerger.Merge merge) throws GitException {
        Set<String> paths = new HashSet<>(merge.conflictingPaths());
        if (!tree.equals(merge.tree())) {
            paths.addAll(mirror.getGit()
                    .runCommand("diff-tree", "-r", "-z", "--name-only", tree, merge.tree())
                    .splitFields());
        }
        return paths;
    }

    private boolean restoresContent(GitChange.SquashedBase base, String commit, Set<String> editedPaths)
            throws GitException {
        String tree = mirror.readTreeId(commit);
        TreeMerger.Merge merge = merger.mergeCommit(tree, List.of(base.mainlineCommit()), base.commit());
        return listAffectedPaths(tree, merge).stream()
                .anyMatch(path ->
                        editedPaths.contains(path) && !merge.conflictingPaths().contains(path));
    }
}
