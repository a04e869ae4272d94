package io.mergeq.git.revert;

import com.google.common.collect.Lists;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes the revert of a landed change, and checks that it applies to the mainline's tip. */
public final class RevertCalculator {
    private static final int MAX_NAMED_LATER_COMMITS = 5;

    private final Mirror mirror;
    private final TreeMerger merger;

    public RevertCalculator(Mirror mirror) {
        this.mirror = mirror;
        this.merger = new TreeMerger(mirror);
    }

    /**
     * Fetches the mainline, and returns the revert of {@code change}, which has landed as {@code landedCommit}.
     *
     * @throws RevertRefusedException if the revert conflicts or would modify nothing
     */
    public Revert computeRevert(AcceptedBranch change, String landedCommit) throws GitException {
        ChangeId id = change.getId();
        String tip = mirror.fetchMainline();
        if (!mirror.tryFetchCommits(List.of(landedCommit)) || !mirror.isAncestor(landedCommit, tip)) {
            throw new RevertRefusedException(
                    id,
                    "landed as " + landedCommit + ", but the mainline no longer has that commit; if a rewritten commit"
                            + " has its edits, run 'git revert' on that one, and submit the result");
        }
        Revert revert = id.equals(findChangeId(landedCommit))
                ? createRevert(change, landedCommit, mirror.readTreeId(landedCommit + "^"), List.of(landedCommit))
                : invertOwnDiff(change, landedCommit);
        // Git's merge is not idempotent, so the result of a second revert proves nothing.
        String earlierRevert =
                new EarlierReverts(mirror, tip).findEffectiveRevert(revert).orElse(null);
        if (earlierRevert != null) {
            throw new RevertRefusedException(
                    id,
                    "is already reverted by " + describeCommit(earlierRevert)
                            + "; if a later change has restored its edits, revert that one");
        }
        TreeMerger.Merge merge = merger.mergeTrees(landedCommit, tip, revert.tree());
        if (!merge.clean()) {
            throw new RevertRefusedException(id, describeConflict(revert, merge, tip));
        } else if (merge.hasTree(mirror.readTreeId(tip))) {
            throw new RevertRefusedException(
                    id,
                    revert.tree().equals(mirror.readTreeId(landedCommit))
                            ? "modified no file, so there is nothing to revert"
                            : "is already reverted: the mainline has none of its edits");
        }
        return revert;
    }

    /** A direct push or the host's merge button can land a change as several commits, or in one merge with other changes. */
    private Revert invertOwnDiff(AcceptedBranch branch, String landedCommit) throws GitException {
        GitChange change = branch.change();
        TreeMerger.Merge merge = mirror.tryFetchCommits(List.of(change.commit()))
                ? merger.mergeTrees(change.commit(), landedCommit, merger.computeBaseTree(change))
                : null;
        if (merge == null || !merge.clean()) {
            throw new RevertRefusedException(
                    branch.getId(),
                    "was not landed by mergeq, and its edits cannot be told from the others in commit " + landedCommit
                            + "; revert them with git, and submit the result");
        }
        List<String> ownCommits = branch.analysis().ownCommits();
        List<String> ancestors =
                listLines("log", "--first-parent", "--format=%H %T", "-" + (ownCommits.size() + 1), landedCommit);
        int count = Lists.transform(ancestors, line -> line.substring(line.indexOf(' ') + 1))
                .indexOf(merge.tree());
        return createRevert(
                branch,
                landedCommit,
                merge.tree(),
                count > 0
                        ? Lists.transform(ancestors.subList(0, count), line -> line.substring(0, line.indexOf(' ')))
                        : ownCommits.isEmpty() ? List.of(landedCommit) : Lists.reverse(ownCommits));
    }

    private static Revert createRevert(AcceptedBranch change, String landedCommit, String tree, List<String> commits) {
        return new Revert(change.getId(), change.spec().title(), landedCommit, tree, commits);
    }

    private String describeConflict(Revert revert, TreeMerger.Merge merge, String tip) throws GitException {
        List<String> laterCommits = merge.conflictingPaths().isEmpty()
                ? List.of()
                : mirror.getGit()
                        .runWithInput(
                                revert.landedCommit() + ".." + tip + "\n--\n"
                                        + merge.conflictingPaths().stream()
                                                .filter(path -> !path.contains("\n"))
                                                .map(path -> path + "\n")
                                                .collect(Collectors.joining()),
                                "rev-list",
                                "--first-parent",
                                "--max-count=" + MAX_NAMED_LATER_COMMITS,
                                "--stdin")
                        .output()
                        .lines()
                        .toList();
        StringJoiner laterEdits = new StringJoiner(", ", " (newest first: ", ")").setEmptyValue("");
        for (String commit : laterCommits) {
            laterEdits.add(describeCommit(commit));
        }
        // Git accepts -m 1 also for a commit with one parent.
        return "cannot be reverted exactly, because later edits conflict"
                + (merge.conflictingPaths().isEmpty()
                        ? ""
                        : " in " + ModifiedPaths.formatPaths(merge.conflictingPaths()))
                + laterEdits + "; revert those first, or run 'git revert -m 1 "
                + String.join(" ", revert.revertedCommits())
                + "' on a new branch, resolve the conflicts, and submit it";
    }

    private String describeCommit(String commit) throws GitException {
        ChangeId id = findChangeId(commit);
        return id == null ? "commit " + commit : "change " + id;
    }

    private @Nullable ChangeId findChangeId(String commit) throws GitException {
        return SquashedMessage.findChangeId(mirror.getGit()
                .runCommand("log", "-1", "--format=format:%B", commit)
                .output());
    }

    private List<String> listLines(String... arguments) throws GitException {
        return mirror.getGit().runCommand(arguments).output().lines().toList();
    }
}
