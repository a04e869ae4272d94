package io.mergeq.git.history;

import com.google.common.collect.Iterables;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Creates the refusals of a branch, each with the commands that repair it. None is a plain {@code git rebase}, which skips a
 * reverted commit because the mainline's history has its patch.
 *
 * @param commits the commits of {@code branch} that would land, including those of its pending stack ancestors
 * @param pendingParent the last of those ancestors; null if it has none
 */
public record BranchRepair(
        Mirror mirror,
        CommitGraph graph,
        LandedCommits.Branch branch,
        CommitSet commits,
        @Nullable ChangeId pendingParent) {
    private static final int SHORT_ID_LENGTH = 12;

    /** More commits are named as a range. */
    private static final int MAX_LISTED_COMMITS = 20;

    private static final String CHERRY_PICK = " && git cherry-pick --keep-redundant-commits ";
    private static final String WITH_EDITS = "land those edits again";
    private static final String WITHOUT_EDITS = "land the branch without them";

    /** Returns the command that replaces the branch by copies of its commits on the mainline. */
    public String formatCopy() {
        return formatCopy(List.of(), commits);
    }

    /** Refuses the branch, which can land once its commits are copied onto the mainline. */
    public UnclearContentException createRefusal(String problem) throws GitException {
        return new UnclearContentException(problem + describeCopy(), formatCopy());
    }

    /** Like {@link #createRefusal(String)}, but the copy stops at a conflict in a file with {@code merge=union}. */
    UnclearContentException createUnionRefusal(String problem) throws GitException {
        return new UnclearContentException(
                problem + describeCopy(),
                formatCopy()
                        .replaceAll(
                                "git (?=rebase|cherry-pick)", "git -c merge.union.driver='git merge-file %A %O %B' "));
    }

    /** Like {@link #createRefusal(String)}, if only the author knows whether {@code optionalCommits} should land. */
    public UnclearContentException createRefusal(String problem, CommitSet optionalCommits) throws GitException {
        CommitSet requiredCommits = commits.minus(optionalCommits);
        return requiredCommits.isEmpty()
                ? createRefusal(problem)
                : new UnclearContentException(
                        problem + describeCopy(),
                        WITH_EDITS,
                        formatCopy(),
                        WITHOUT_EDITS,
                        formatCopy(List.of(), requiredCommits));
    }

    BranchRepair addCommits(CommitSet addedCommits) {
        return new BranchRepair(mirror, graph, branch, commits.plus(addedCommits), pendingParent);
    }

    /** Returns the repair that omits {@code omittedCommits}, unless no other commit remains. */
    public BranchRepair omitCommits(CommitSet omittedCommits) {
        CommitSet remainingCommits = commits.minus(omittedCommits);
        return remainingCommits.isEmpty()
                ? this
                : new BranchRepair(mirror, graph, branch, remainingCommits, pendingParent);
    }

    /** Refuses the branch for a wrong merge, whose result the author may want nevertheless. */
    UnclearContentException createMergeRefusal(String problem) throws GitException {
        List<String> mergeBases = graph.findAncestors(branch.head())
                .intersect(branch.mainline())
                .findTips()
                .listIds();
        List<String> ids = omitMerges(commits).listIds();
        if (mergeBases.size() != 1 || ids.isEmpty()) {
            return createRefusal(problem);
        }
        return new UnclearContentException(
                problem + describeCopy(),
                "land its commits without that merge",
                formatCopy(),
                "land its files as they are",
                "git reset --soft " + formatIds(mergeBases) + " && git commit --allow-empty --reuse-message "
                        + formatId(ids.get(0)));
    }

    /**
     * Refuses the branch, because the mainline lacks edits of {@code landings}, which are ordered from the oldest.
     *
     * @param areMergesValid whether the branch's merges may stay in its history
     */
    UnclearContentException createLostEditRefusal(String problem, List<Commit> landings, boolean areMergesValid)
            throws GitException {
        if (commits.isEmpty()) {
            return new UnclearContentException(problem, formatCopy(landings, commits));
        }
        CommitSet otherCommits =
                graph.findAncestors(branch.head()).minus(branch.mainline()).minus(commits);
        if (areMergesValid
                && (otherCommits.isEmpty() || !omitMerges(commits).equals(commits))
                && otherCommits.addAncestors().intersect(commits).isEmpty()) {
            CommitSet unmergedTips =
                    branch.mergedLandings().values().stream().reduce(otherCommits.findTips(), CommitSet::minus);
            return new UnclearContentException(
                    problem,
                    WITH_EDITS,
                    formatMerge(landings, unmergedTips),
                    WITHOUT_EDITS,
                    formatMerge(List.of(), unmergedTips));
        }
        return new UnclearContentException(
                problem + describeCopy(), WITH_EDITS, formatCopy(landings, commits), WITHOUT_EDITS, formatCopy());
    }

    /** Returns the command that merges the branch into the mainline and {@code landings}. Git learns that {@code landedTips} have landed. */
    private String formatMerge(List<Commit> landings, CommitSet landedTips) {
        if (landings.isEmpty() && landedTips.isEmpty()) {
            return "git merge --no-edit " + formatId(branch.tip());
        }
        return formatResetAndCopy(landings)
                + (landedTips.isEmpty() ? "" : " && git merge --no-edit -s ours " + formatIds(landedTips.listIds()))
                + " && git merge --no-edit " + formatId(branch.head());
    }

    /** Returns the command that replaces the branch by the mainline and copies of {@code landings} and {@code copiedCommits}. */
    private String formatCopy(List<Commit> landings, CommitSet copiedCommits) {
        CommitSet rebasedCommits = copiedCommits;
        boolean canRebase = true;
        for (Commit landing : landings) {
            // The first of several commits would conflict with the result of the later ones.
            CommitSet source = graph.selectCommits(landing.listedCommits()).minus(branch.mainline());
            canRebase &= landing.listedCommits().size() == 1 && !source.isEmpty();
            rebasedCommits = rebasedCommits.plus(source);
        }
        if (canRebase && isLinearSuffix(rebasedCommits)) {
            String base = rebasedCommits.iterator().next().parents().get(0);
            return "git rebase " + (base.equals(branch.tip()) ? "--force-rebase " : "") + "--onto "
                    + formatIds(List.of(branch.tip(), base));
        }
        CommitSet excluded =
                graph.findAncestors(branch.head()).minus(copiedCommits).addAncestors();
        CommitSet rangeCommits = copiedCommits.minus(excluded);
        boolean usesRange = rangeCommits.listIds().size() > MAX_LISTED_COMMITS;
        List<Commit> listed = new ArrayList<>(landings);
        Iterables.addAll(listed, omitMerges(usesRange ? copiedCommits.minus(rangeCommits) : copiedCommits));
        return formatResetAndCopy(listed)
                + (usesRange
                        ? formatRangeCopy(branch.head(), excluded.findTips().listIds())
                        : "");
    }

    /** Continues a command with a copy of the commits that {@code head} reaches and {@code excludedTips} do not. */
    static String formatRangeCopy(String head, List<String> excludedTips) {
        return CHERRY_PICK + "--no-merges --topo-order " + formatId(head) + " --not " + formatIds(excludedTips);
    }

    static String formatReset(String commit) {
        return "git reset --keep " + formatId(commit);
    }

    private String formatResetAndCopy(List<Commit> copiedCommits) {
        String reset = formatReset(branch.tip());
        return copiedCommits.isEmpty()
                ? reset
                : reset
                        + CHERRY_PICK
                        + (copiedCommits.stream().anyMatch(Commit::isMerge) ? "-m 1 " : "")
                        + formatIds(copiedCommits.stream().map(Commit::id).toList());
    }

    /** Returns whether {@code set} consists of the last commits of the branch, none of which is a merge or a root. */
    private boolean isLinearSuffix(CommitSet set) {
        return set.findTips().listIds().equals(List.of(branch.head()))
                && set.stream().allMatch(commit -> commit.parents().size() == 1);
    }

    /** Continues a problem with what the author must know about a copy. Git can apply an edit twice if its copy lands too. */
    private String describeCopy() throws GitException {
        return (pendingParent == null
                        ? ""
                        : "; first cancel the pending change " + pendingParent
                                + " and its ancestors, whose commits are copied too, or submit the branch again once they are final")
                + describeOmittedEdits();
    }

    /** A copy omits merges, and so the edits that an author has made in them. */
    private String describeOmittedEdits() throws GitException {
        TreeMerger merger = new TreeMerger(mirror);
        List<String> ids = new ArrayList<>();
        for (Commit commit : commits) {
            if (commit.isMerge()
                    && ids.size() < MAX_LISTED_COMMITS
                    && !merger.isAutomaticMerge(commit.id(), commit.parents())) {
                ids.add(commit.id());
            }
        }
        return ids.isEmpty()
                ? ""
                : "; after a cherry-pick, repeat the edits that `git show --remerge-diff " + formatIds(ids) + "` lists";
    }

    private CommitSet omitMerges(CommitSet set) {
        return graph.selectCommits(
                set.stream().filter(commit -> !commit.isMerge()).map(Commit::id).toList());
    }

    private static String formatIds(List<String> ids) {
        return ids.stream().map(BranchRepair::formatId).collect(Collectors.joining(" "));
    }

    /** Abbreviates the commit {@code id} for a command. */
    public static String formatId(String id) {
        return id.substring(0, SHORT_ID_LENGTH);
    }
}
