package io.mergeq.git.history;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.OutputLimitException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The hash codes of the lines that a diff adds and removes, in all its files. */
record LineChanges(Multiset<Integer> added, Multiset<Integer> removed) {
    private static final int MAX_PATCH_BYTES = 32 << 20;
    private static final Pattern COMMIT_ID = Pattern.compile("[0-9a-f]{40}");

    /** Returns one element for each of {@code diffs}, or none if their patches are too large to read. */
    static List<LineChanges> readChanges(Git git, List<ModifiedPaths.Diff> diffs) throws GitException {
        String patches;
        try {
            patches = git.withOutputLimit(MAX_PATCH_BYTES)
                    .runWithInput(ModifiedPaths.formatDiffs(diffs), "diff-tree", "--stdin", "--always", "-p", "-U0")
                    .output();
        } catch (OutputLimitException e) {
            return List.of();
        }
        List<LineChanges> changes = new ArrayList<>();
        boolean inHunk = false;
        for (String line : Splitter.on('\n').split(patches)) {
            if (inHunk && (line.startsWith("+") || line.startsWith("-"))) {
                LineChanges last = changes.get(changes.size() - 1);
                (line.startsWith("+") ? last.added : last.removed)
                        .add(line.substring(1).hashCode());
            } else if (COMMIT_ID.matcher(line).matches()) {
                changes.add(new LineChanges(HashMultiset.create(), HashMultiset.create()));
            } else {
                inHunk = line.startsWith("@@") || line.startsWith("\\");
            }
        }
        return changes;
    }

    /** Returns whether {@code other} adds every line that this diff adds and does not merely move. */
    boolean addsOnlyLinesOf(LineChanges other) {
        return Multisets.containsOccurrences(other.added, Multisets.difference(added, removed));
    }

    /** Returns false if this diff cannot be the result of reverting {@code other}. */
    boolean mayRevert(LineChanges other) {
        return addsOnlyLinesOf(other.swapSides()) && swapSides().addsOnlyLinesOf(other);
    }

    private LineChanges swapSides() {
        return new LineChanges(removed, added);
    }
}
