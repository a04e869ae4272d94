package io.mergeq.git.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import io.mergeq.git.history.LandedCommits.RevertState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses a branch that would land without an edit which it has inherited from a landing, and which the mainline has undone since. It
 * compares content, so it finds a revert that is partial, is mixed with other edits, or spans several commits.
 */
public final class LostEditCheck {
    private static final int MAX_DIFFS_PER_COMMAND = 1_000;

    private final Git git;
    private final LandedCommits landed;
    private final BranchRepair repair;
    private final LandedCommits.Branch branch;
    private final String result;
    private final VersionDiffs diffs;

    /** Oldest first. */
    private final List<Commit> landings;

    private final ListMultimap<Commit, LandedFile> files;

    /** Maps each path in which the branch's head differs from {@code result} to its change from there. */
    private final Map<String, FileChange> headChanges;

    private LostEditCheck(LandedCommits landed, BranchRepair repair, String result, List<Commit> landings)
            throws GitException {
        this.git = repair.mirror().getGit();
        this.landed = landed;
        this.repair = repair;
        this.branch = repair.branch();
        this.result = result;
        this.diffs = new VersionDiffs(repair.mirror());
        this.landings = landings;
        this.files = readFiles(landings);
        this.headChanges = Maps.uniqueIndex(
                FileChange.readChanges(git, result, branch.head(), /* findsRenames= */ false), FileChange::newPath);
    }

    /**
     * Throws if the head of the branch of {@code repair} has an edit of an inherited landing that {@code result} lacks.
     *
     * @param result the mainline's tip, or a commit on it with what the branch lands
     * @param areMergesValid whether {@link BaseCalculator} accepts the branch
     */
    public static void requireNoLostEdits(
            LandedCommits landed, BranchRepair repair, String result, boolean areMergesValid) throws GitException {
        List<Commit> landings = landed.listInheritedLandings(repair.branch());
        if (!landings.isEmpty()) {
            LostEditCheck check = new LostEditCheck(landed, repair, result, landings);
            check.requireNoUndoneEdits(areMergesValid);
            check.requireNoDiscardedCommits();
        }
    }

    private void requireNoUndoneEdits(boolean areMergesValid) throws GitException {
        if (Collections.disjoint(collectPaths(files.values()), headChanges.keySet())) {
            return;
        }
        Map<Commit, RevertState> states = new HashMap<>();
        for (Commit landing : landings) {
            states.put(landing, landed.findRevertState(branch, landing));
        }
        followFiles(states);
        diffs.readPairs(files.values().stream()
                .flatMap(file -> file.listPairs(headChanges).stream())
                .toList());
        String problem = null;
        List<Commit> repeatedLandings = new ArrayList<>();
        Set<String> repeatedPaths = new HashSet<>();
        for (Commit landing : landings) {
            String doubt = Objects.requireNonNull(states.get(landing)).doubt();
            Set<String> lostPaths = new TreeSet<>();
            for (LandedFile file : files.get(landing)) {
                if (file.isLost(headChanges, diffs, /* countsEdits= */ doubt != null)) {
                    lostPaths.add(file.getPath());
                }
            }
            if (problem == null && !lostPaths.isEmpty()) {
                problem = "contains commits that the mainline has reverted in " + ModifiedPaths.formatPaths(lostPaths)
                        + " since they landed in commit " + landing.id() + (doubt == null ? "" : " (" + doubt + ")");
            }
            // A repeated landing would undo the later ones in the same files.
            Set<String> paths = collectPaths(files.get(landing));
            if (!lostPaths.isEmpty() || !Collections.disjoint(paths, repeatedPaths)) {
                repeatedLandings.add(landing);
                repeatedPaths.addAll(paths);
            }
        }
        if (problem != null) {
            throw repair.createLostEditRefusal(problem, repeatedLandings, areMergesValid);
        }
    }

    /**
     * A landing also lists the commits that its branch has discarded, as with {@code git merge -s ours}. It is taken to have
     * discarded those of this branch if it modifies none of their files.
     */
    private void requireNoDiscardedCommits() throws GitException {
        Map<Commit, CommitSet> sources = Maps.transformValues(
                Maps.filterKeys(branch.landings(), Set.copyOf(landings)::contains),
                listed -> listed.minus(branch.unlanded()));
        ListMultimap<Commit, LandedFile> sourceFiles = readFiles(sources.values().stream()
                .flatMap(CommitSet::stream)
                .filter(commit -> commit.parents().size() == 1)
                .distinct()
                .toList());
        for (Map.Entry<Commit, CommitSet> entry : sources.entrySet()) {
            List<LandedFile> listedFiles = entry.getValue().stream()
                    .flatMap(commit -> sourceFiles.get(commit).stream())
                    .toList();
            if (!Collections.disjoint(collectPaths(listedFiles), collectPaths(files.get(entry.getKey())))) {
                continue;
            }
            for (LandedFile file : listedFiles) {
                FileChange change = headChanges.get(file.getPath());
                if (change != null) {
                    file.recordChange(change.swapSides());
                    if (file.isLost(headChanges, diffs, /* countsEdits= */ false)) {
                        throw repair.addCommits(entry.getValue())
                                .createRefusal(
                                        "contains commits that commit "
                                                + entry.getKey().id() + " has landed without their edits of "
                                                + file.getPath(),
                                        entry.getValue());
                    }
                }
            }
        }
    }

    private ListMultimap<Commit, LandedFile> readFiles(List<Commit> commits) throws GitException {
        ListMultimap<Commit, LandedFile> filesByCommit = ArrayListMultimap.create();
        landed.readChanges(commits)
                .forEach((commit, changes) -> filesByCommit.putAll(commit, Lists.transform(changes, LandedFile::new)));
        return filesByCommit;
    }

    /** Returns consecutive diffs that end with each of {@code landings}, then with the mainline's tip, and then with {@code result}. */
    private List<Diff> listSteps() {
        String commit = landings.get(0).parents().get(0);
        List<Diff> steps = new ArrayList<>();
        for (String next : Iterables.concat(Lists.transform(landings, Commit::id), List.of(branch.tip(), result))) {
            steps.addAll(landed.getGraph().listSteps(commit, next));
            commit = next;
        }
        return steps;
    }

    /**
     * Records the changes that later commits make to {@code files}. Renames are found in each step, because
     * a longer diff takes a deleted file and an unrelated equal one for a rename.
     */
    private void followFiles(Map<Commit, RevertState> states) throws GitException {
        ListMultimap<String, LandedFile> filesByLanding = ArrayListMultimap.create();
        ListMultimap<String, LandedFile> filesByReapplication = ArrayListMultimap.create();
        states.forEach((landing, state) -> {
            filesByLanding.putAll(landing.id(), files.get(landing));
            if (!state.reverted()) {
                filesByReapplication.putAll(state.lastCommit().id(), files.get(landing));
            }
        });
        ListMultimap<String, LandedFile> filesByPath = ArrayListMultimap.create();
        for (List<Diff> page : Lists.partition(listSteps(), MAX_DIFFS_PER_COMMAND)) {
            List<List<FileChange>> changes = FileChange.readChanges(git, page);
            for (int index = 0; index < page.size(); index++) {
                String commit = page.get(index).commit();
                for (FileChange change : changes.get(index)) {
                    // A rename can also give a deleted file its successor.
                    List<LandedFile> changedFiles = new ArrayList<>(filesByPath.removeAll(change.oldPath()));
                    changedFiles.addAll(filesByPath.removeAll(change.newPath()));
                    changedFiles.forEach(file -> file.recordChange(change));
                    filesByPath.putAll(change.newPath(), changedFiles);
                }
                filesByLanding.removeAll(commit).forEach(file -> filesByPath.put(file.getPath(), file));
                filesByReapplication.get(commit).forEach(LandedFile::recordReapplication);
            }
        }
    }

    private static Set<String> collectPaths(Iterable<LandedFile> files) {
        Set<String> paths = new HashSet<>();
        files.forEach(file -> paths.addAll(file.listPaths()));
        return paths;
    }
}
