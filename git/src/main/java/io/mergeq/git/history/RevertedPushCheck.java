package io.mergeq.git.history;

import io.mergeq.git.GitException;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Refuses a branch that continues a direct push of its own author, if the mainline has reverted that push. Every other branch that has the
 * pushed commit has merely left the mainline before the revert, and lands without it as in git.
 */
public final class RevertedPushCheck {
    /** How many commits before the branch's first one can belong to the push. */
    private static final int MAX_PUSH_SIZE = 100;

    private RevertedPushCheck() {}

    /** Throws if {@code result}, the mainline with what the branch of {@code repair} lands, lacks edits of such a push that the head has. */
    public static void requireNoRevertedPush(BranchRepair repair, String result) throws GitException {
        LandedCommits.Branch branch = repair.branch();
        CommitSet headAncestors = repair.graph().findAncestors(branch.head());
        Set<String> namedIds = branch.mainline().minus(headAncestors).stream()
                .flatMap(commit -> commit.namedReverts().stream())
                .collect(Collectors.toSet());
        List<String> forkPoints =
                headAncestors.intersect(branch.mainline()).findTips().listIds();
        Commit first = repair.commits().stream().findFirst().orElse(null);
        if (namedIds.isEmpty()
                || first == null
                || forkPoints.size() != 1
                || !first.parents().equals(forkPoints)) {
            return;
        }
        TreeMerger merger = new TreeMerger(repair.mirror());
        List<Commit> lostCommits = new ArrayList<>();
        for (Commit pushed : readPush(repair, first)) {
            String parent = pushed.parents().get(0);
            if (namedIds.contains(pushed.id())
                    && lacksEdits(repair, merger.mergeTrees(parent, result, pushed.id()), result)
                    && !lacksEdits(repair, merger.mergeTrees(parent, branch.head(), pushed.id()), branch.head())) {
                lostCommits.add(0, pushed);
            }
        }
        if (!lostCommits.isEmpty()) {
            Commit lost = lostCommits.get(0);
            throw repair.createLostEditRefusal(
                    "continues commit " + lost.id()
                            + ", which was pushed directly, and which the mainline has reverted in "
                            + ModifiedPaths.formatPaths(ModifiedPaths.listPaths(
                                    repair.mirror().getGit(), lost.parents().get(0), lost.id())),
                    lostCommits,
                    /* areMergesValid= */ false);
        }
    }

    private static boolean lacksEdits(BranchRepair repair, TreeMerger.Merge repetition, String commit)
            throws GitException {
        return repetition.clean() && !repetition.hasTree(repair.mirror().readTreeId(commit));
    }

    /** Returns the consecutive commits before {@code first} that have its author and are no landings, newest first. The graph lacks them. */
    private static List<Commit> readPush(BranchRepair repair, Commit first) throws GitException {
        String author = first.author().substring(0, first.author().lastIndexOf(' '));
        List<Commit> commits = new ArrayList<>();
        for (String row : repair.mirror()
                .getGit()
                .runCommand(
                        "log",
                        "-z",
                        "--first-parent",
                        "-" + MAX_PUSH_SIZE,
                        "--format=%H%n%P%n%an <%ae>%n%B",
                        first.parents().get(0))
                .splitFields()) {
            String[] fields = row.split("\n", 4);
            if (fields[1].isEmpty()
                    || fields[1].contains(" ")
                    || !fields[2].equals(author)
                    || SquashedMessage.findChangeId(fields[3]) != null) {
                break;
            }
            commits.add(new Commit(fields[0], List.of(fields[1]), fields[2], "", null, List.of(), List.of()));
        }
        return commits;
    }
}
