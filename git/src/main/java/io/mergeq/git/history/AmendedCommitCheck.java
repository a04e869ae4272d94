package io.mergeq.git.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.mergeq.git.GitException;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Refuses a branch with an earlier version of a commit that has landed, such as the child of an amended parent. Git would apply an edit twice
 * if the amendment has moved it, and would land those that the amendment has removed.
 *
 * <p>An amendment and a rebase keep the author's time and usually the subject, and a squashed landing has the time of its first commit and the subjects of all.
 */
record AmendedCommitCheck(LandedCommits landed, BranchRepair repair) {
    /** More commits than this with one author and time come from a script, so that the time identifies none. */
    private static final int MAX_COMMITS_PER_TIME = 4;

    /** What a code host adds to a subject in a squashed message. */
    private static final Pattern HOST_DECORATION = Pattern.compile("^\\* | \\(#\\d+\\)$");

    /** A {@code commit} of the mainline that {@code landing} has added: that squashed landing itself, or a commit that it has merged. */
    private record LandedVersion(Commit commit, Commit landing) {}

    void requireNoAmendedCommits(CommitSet ownCommits) throws GitException {
        LandedCommits.Branch branch = repair.branch();
        CommitSet headAncestors = repair.graph().findAncestors(branch.head());
        List<Commit> commits = ownCommits.stream()
                .filter(commit -> commit.parents().size() == 1)
                .toList();
        for (LandedVersion version : listCandidates(commits, headAncestors)) {
            Commit landing = version.landing();
            List<Commit> copies = listCopies(version.commit(), commits);
            if (!repeatsAnyHunk(version.commit(), copies)
                    || landed.findRevertState(branch, landing).reverted()) {
                continue;
            }
            for (Commit copy : copies) {
                Set<String> paths = findAddedEdits(copy);
                if (!paths.isEmpty()) {
                    throw repair.createRefusal(
                            "contains commit " + copy.id() + ", another version of which has landed in commit "
                                    + landing.id() + " with other edits of " + ModifiedPaths.formatPaths(paths),
                            repair.graph()
                                    .selectCommits(
                                            copies.stream().map(Commit::id).toList()));
                }
            }
        }
    }

    /** Returns the versions that the branch has not merged, and that start with one of its commits or a copy, but have others too. */
    private Set<LandedVersion> listCandidates(List<Commit> commits, CommitSet headAncestors) {
        CommitSet laterCommits = repair.branch().mainline().minus(headAncestors);
        ListMultimap<String, LandedVersion> versionsByAuthor = ArrayListMultimap.create();
        Set<LandedVersion> candidates = new LinkedHashSet<>();
        for (Commit landing : laterCommits) {
            if (landing.listedCommits().stream().allMatch(headAncestors::contains)) {
                continue;
            }
            Iterable<Commit> added = landing.isMerge()
                    ? repair.graph().selectCommits(landing.listedCommits()).intersect(laterCommits)
                    : List.of(landing);
            for (Commit commit : added) {
                if (commit.parents().size() == 1) {
                    versionsByAuthor.put(commit.author(), new LandedVersion(commit, landing));
                }
            }
            if (landing.parents().size() == 1 && repair.branch().landings().containsKey(landing)) {
                candidates.add(new LandedVersion(landing, landing));
            }
        }
        commits.stream()
                .map(commit -> versionsByAuthor.get(commit.author()))
                .filter(versions -> versions.size() <= MAX_COMMITS_PER_TIME)
                .forEach(candidates::addAll);
        return candidates;
    }

    /** Returns the {@code commits} that {@code version} does not list, and whose subject it has. Unless it lists several, it has their time too. */
    private List<Commit> listCopies(Commit version, List<Commit> commits) throws GitException {
        List<String> ids = commits.stream()
                .filter(commit -> !version.listedCommits().contains(commit.id()))
                .filter(commit ->
                        version.listedCommits().size() > 1 || commit.author().equals(version.author()))
                .map(Commit::id)
                .toList();
        if (ids.isEmpty()) {
            return List.of();
        }
        Set<String> lines = new HashSet<>();
        List<String> copyIds = new ArrayList<>();
        new CommitReader(repair.mirror().getGit())
                .readCommits(Lists.asList(version.id(), ids.toArray(String[]::new)), List.of("%H", "%s", "%B"), row -> {
                    if (row.get(0).equals(version.id())) {
                        row.get(2)
                                .lines()
                                .forEach(line ->
                                        lines.add(HOST_DECORATION.matcher(line).replaceAll("")));
                    } else if (!row.get(1).isEmpty()
                            && lines.contains(
                                    HOST_DECORATION.matcher(row.get(1)).replaceAll(""))) {
                        copyIds.add(row.get(0));
                    }
                });
        return repair.graph().selectCommits(copyIds).stream().toList();
    }

    private boolean repeatsAnyHunk(Commit landing, List<Commit> copies) throws GitException {
        if (copies.isEmpty()) {
            return false;
        }
        List<Diff> diffs = new ArrayList<>(List.of(getDiff(landing)));
        copies.stream().limit(LineChanges.MAX_DIFFS_PER_COMMAND).forEach(copy -> diffs.add(getDiff(copy)));
        List<LineChanges> changes = LineChanges.readChanges(repair.mirror().getGit(), diffs);
        return changes.stream().skip(1).anyMatch(copy -> changes.get(0).repeatsAnyHunk(copy));
    }

    /** Returns the paths that {@code copy} would modify on the mainline without a conflict, unless the branch has undone that. */
    private Set<String> findAddedEdits(Commit copy) throws GitException {
        String base = copy.parents().get(0);
        String tip = repair.branch().tip();
        TreeMerger.Merge merge = new TreeMerger(repair.mirror()).mergeTrees(base, tip, copy.id());
        if (!merge.clean() && merge.conflictingPaths().isEmpty()) {
            return Set.of();
        }
        Set<String> paths =
                new TreeSet<>(ModifiedPaths.listPaths(repair.mirror().getGit(), tip, merge.tree()));
        merge.conflictingPaths().forEach(paths::remove);
        if (!paths.isEmpty()) {
            paths.retainAll(Set.copyOf(ModifiedPaths.listPaths(
                    repair.mirror().getGit(), base, repair.branch().head())));
        }
        return paths;
    }

    private static Diff getDiff(Commit commit) {
        return new Diff(commit.parents().get(0), commit.id());
    }
}
