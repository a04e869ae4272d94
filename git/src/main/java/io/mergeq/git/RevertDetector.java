package io.mergeq.git;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.mergeq.core.queue.ChangeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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

    /** Returns the base commits of {@code change} that have landed squashed up to {@code tip}, also after its submission. */
    List<GitChange.SquashedBase> listSquashedBases(GitChange change, String tip) throws GitException {
        List<GitChange.SquashedBase> bases = new ArrayList<>(change.squashedBases());
        GitChange.StackParent parent = change.stackParent();
        if (parent != null) {
            // Without a landing, isReverted gets a commit that is not on the mainline, as after a rewrite.
            String landing =
                    findLanding(parent.change(), change.commit() + ".." + tip).orElse(change.commit());
            parent.baseCommits().forEach(commit -> bases.add(new GitChange.SquashedBase(commit, landing)));
        }
        return bases;
    }

    private Optional<String> findLanding(ChangeId id, String range) throws GitException {
        List<String> fields = mirror.getGit()
                .runCommand(
                        "log",
                        "-z",
                        "--format=%H%x00%(trailers:key=Mergeq-Change-Id)",
                        "--fixed-strings",
                        "--grep=" + id.value(),
                        range)
                .splitFields();
        return Lists.partition(fields, 2).stream()
                .filter(commit -> id.equals(SquashedMessage.findChangeId(commit.get(1))))
                .map(commit -> commit.get(0))
                .findFirst();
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
