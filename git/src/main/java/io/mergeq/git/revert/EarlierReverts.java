package io.mergeq.git.revert;

import com.google.common.base.Splitter;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.RevertCandidates;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the commit of the mainline that has already reverted a change. Only its diff proves that: a squashed message repeats the reverts of a
 * branch that has undone them again, and a merge commit's omits those of its branch.
 */
record EarlierReverts(Mirror mirror, String tip) {
    /** A revert modifies all paths of its change, so a few select the candidates. */
    private static final int MAX_PATH_COUNT = 20;

    /** Returns the latest first-parent commit that has applied {@code revert}, unless that is reverted itself. */
    Optional<String> findEffectiveRevert(Revert revert) throws GitException {
        String landed = revert.landedCommit();
        String base =
                new CommitWriter(mirror).writeInternalCommit(revert.tree(), List.of(), ChangeApplier.TRIAL_TIME_S, "");
        List<String> paths = ModifiedPaths.listPaths(mirror.getGit(), base, landed).stream()
                .filter(path -> !path.contains("\n"))
                .limit(MAX_PATH_COUNT)
                .toList();
        Set<Diff> candidates = new HashSet<>(
                RevertCandidates.selectDiffs(mirror.getGit(), new Diff(base, landed), listLaterDiffs(landed, paths)));
        candidates.addAll(listNamingDiffs(landed, revert.revertedCommits().get(0)));
        for (Diff diff : listLaterDiffs(landed, List.of())) {
            if (candidates.contains(diff) && undoesDiff(diff, new Diff(base, landed))) {
                return isReverted(diff) ? Optional.empty() : Optional.of(diff.commit());
            }
        }
        return Optional.empty();
    }

    /** A commit that restores the edits without naming {@code revert} is another change, whose work a second revert would remove. */
    private boolean isReverted(Diff revert) throws GitException {
        for (Diff diff : listNamingDiffs(revert.commit(), revert.commit())) {
            if (undoesDiff(diff, revert) || undoesPart(diff, revert)) {
                return !isReverted(diff);
            }
        }
        return false;
    }

    /** Returns whether {@code diff} has all edits of the revert of {@code undone}. It may have others too. */
    private boolean undoesDiff(Diff diff, Diff undone) throws GitException {
        TreeMerger merger = new TreeMerger(mirror);
        TreeMerger.Merge expected = merger.mergeTrees(undone.commit(), diff.base(), undone.base());
        return expected.clean()
                && !expected.hasTree(mirror.readTreeId(diff.base()))
                && merger.mergeTrees(diff.base(), diff.commit(), expected.tree())
                        .hasTree(mirror.readTreeId(diff.commit()));
    }

    /** Returns whether {@code diff} has only edits of the revert of {@code undone}, or all its edits of one file. */
    private boolean undoesPart(Diff diff, Diff undone) throws GitException {
        TreeMerger merger = new TreeMerger(mirror);
        TreeMerger.Merge expected = merger.mergeTrees(undone.commit(), diff.base(), undone.base());
        List<String> paths = ModifiedPaths.listPaths(mirror.getGit(), diff.base(), diff.commit());
        return !paths.isEmpty()
                && (!Set.copyOf(ModifiedPaths.listPaths(mirror.getGit(), expected.tree(), diff.commit()))
                                .containsAll(paths)
                        || merger.mergeTrees(diff.base(), diff.commit(), expected.tree())
                                .hasTree(expected.tree()));
    }

    /** Returns the later diffs whose commit, or one that it merges, says that it reverts {@code namedCommit}. */
    private List<Diff> listNamingDiffs(String start, String namedCommit) throws GitException {
        Set<String> namingCommits = Set.copyOf(mirror.getGit()
                .runCommand("rev-list", "--grep=^This reverts commit " + namedCommit, start + ".." + tip)
                .output()
                .lines()
                .toList());
        List<Diff> diffs = namingCommits.isEmpty() ? List.of() : listLaterDiffs(start, List.of());
        Set<Diff> namingDiffs = new HashSet<>();
        for (String commit : namingCommits) {
            namingDiffs.add(findArrival(diffs, commit));
        }
        return diffs.stream().filter(namingDiffs::contains).toList();
    }

    /** Returns the oldest of {@code diffs} whose commit reaches {@code commit}, as the first one does. */
    private Diff findArrival(List<Diff> diffs, String commit) throws GitException {
        int low = 0;
        int high = diffs.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) / 2;
            if (mirror.isAncestor(commit, diffs.get(middle).commit())) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return diffs.get(low);
    }

    /** Returns the diffs of the first-parent commits after {@code start}, newest first. Unless {@code paths} is empty, each modifies one of them. */
    private List<Diff> listLaterDiffs(String start, List<String> paths) throws GitException {
        StringBuilder input = new StringBuilder(start + ".." + tip + "\n--\n");
        paths.forEach(path -> input.append(path).append('\n'));
        List<Diff> diffs = new ArrayList<>();
        mirror.getGit()
                .runWithInput(
                        input.toString(),
                        "rev-list",
                        "--first-parent",
                        "--no-commit-header",
                        "--format=%H %P",
                        "--stdin")
                .output()
                .lines()
                .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                .filter(ids -> ids.size() > 1)
                .forEach(ids -> diffs.add(new Diff(ids.get(1), ids.get(0))));
        return diffs;
    }
}
