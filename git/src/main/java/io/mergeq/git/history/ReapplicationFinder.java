package io.mergeq.git.history;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Examines the commits that apply reverted edits again, but are no exact revert of the revert. */
record ReapplicationFinder(Mirror mirror) {
    /** Returns whether {@code later} restores or replaces every line that {@code revert} reverted. */
    boolean restoresAllEdits(Diff revert, Diff later) throws GitException {
        List<Set<String>> paths = ModifiedPaths.readPaths(mirror.getGit(), List.of(revert, later));
        if (!paths.get(1).containsAll(paths.get(0))) {
            return false;
        }
        TreeMerger.Merge exact = new TreeMerger(mirror).mergeTrees(revert.commit(), later.base(), revert.base());
        if (!exact.clean()) {
            // The resolution of the conflict must keep every line.
            List<LineChanges> changes = LineChanges.readChanges(mirror.getGit(), List.of(revert, later));
            return !changes.isEmpty() && changes.get(0).mayRevert(changes.get(1));
        }
        String exactCommit =
                new CommitWriter(mirror).writeInternalCommit(exact.tree(), List.of(), ChangeApplier.TRIAL_TIME_S, "");
        List<LineChanges> changes =
                LineChanges.readChanges(mirror.getGit(), List.of(revert, new Diff(exactCommit, later.commit())));
        return !changes.isEmpty() && !changes.get(0).containsAnyHunk(changes.get(1));
    }

    /**
     * Returns the {@code candidates} that repeat a hunk of {@code landing}, or are a copy of it or of one of its {@code
     * listedCommits}. A patch that is too large to read counts as a repetition.
     */
    List<Commit> findReapplications(Commit landing, CommitSet listedCommits, Map<Diff, Commit> candidates)
            throws GitException {
        List<Commit> results = new ArrayList<>();
        for (Commit candidate : candidates.values()) {
            if (isCopy(candidate, Iterables.concat(List.of(landing), listedCommits))) {
                results.add(candidate);
            }
        }
        Diff landingDiff = new Diff(landing.parents().get(0), landing.id());
        List<String> landingPaths = ModifiedPaths.listPaths(mirror.getGit(), landingDiff.base(), landing.id());
        for (List<Diff> diffs : Lists.partition(List.copyOf(candidates.keySet()), LineChanges.MAX_DIFFS_PER_COMMAND)) {
            List<Set<String>> paths = ModifiedPaths.readPaths(mirror.getGit(), diffs);
            List<Diff> overlapping = new ArrayList<>(List.of(landingDiff));
            for (int index = 0; index < diffs.size(); index++) {
                if (!Collections.disjoint(paths.get(index), landingPaths)) {
                    overlapping.add(diffs.get(index));
                }
            }
            List<LineChanges> changes =
                    overlapping.size() > 1 ? LineChanges.readChanges(mirror.getGit(), overlapping) : List.of();
            for (int index = 1; index < overlapping.size(); index++) {
                if (changes.isEmpty() || changes.get(index).repeatsAnyHunk(changes.get(0))) {
                    results.add(candidates.get(overlapping.get(index)));
                }
            }
        }
        return results;
    }

    /** A cherry-pick, a rebase and a landing keep the author, the time and the subject of one of {@code originals}. */
    private boolean isCopy(Commit commit, Iterable<Commit> originals) throws GitException {
        for (Commit original : originals) {
            if (commit.author().equals(original.author())
                    && readMessage(original)
                            .limit(1)
                            .anyMatch(readMessage(commit).toList()::contains)) {
                return true;
            }
        }
        return false;
    }

    private Stream<String> readMessage(Commit commit) throws GitException {
        return mirror.getGit()
                .runCommand("log", "-1", "--pretty=format:%B", commit.id())
                .output()
                .lines();
    }
}
