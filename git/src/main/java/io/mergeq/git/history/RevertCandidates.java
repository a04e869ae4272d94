package io.mergeq.git.history;

import com.google.common.collect.Lists;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.ModifiedPaths.Diff;
import java.util.ArrayList;
import java.util.List;

/** Compares lines to select the diffs that are worth the merges which prove a revert. */
public final class RevertCandidates {
    private RevertCandidates() {}

    /** Returns the elements of {@code diffs} that may be the result of reverting {@code revertedDiff}, or all whose patches are too large. */
    public static List<Diff> selectDiffs(Git git, Diff revertedDiff, List<Diff> diffs) throws GitException {
        List<Diff> candidates = new ArrayList<>();
        for (List<Diff> page : Lists.partition(diffs, LineChanges.MAX_DIFFS_PER_COMMAND)) {
            List<LineChanges> changes =
                    LineChanges.readChanges(git, Lists.asList(revertedDiff, page.toArray(Diff[]::new)));
            for (int index = 0; index < page.size(); index++) {
                if (changes.isEmpty() || changes.get(index + 1).mayRevert(changes.get(0))) {
                    candidates.add(page.get(index));
                }
            }
        }
        return candidates;
    }
}
