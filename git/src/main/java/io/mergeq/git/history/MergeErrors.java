package io.mergeq.git.history;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.TreeMerger.Merge;
import io.mergeq.git.history.FileChange.Version;
import io.mergeq.git.history.VersionDiffs.Pair;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the edits that git has made silently in an author's merge, because it did not know which commits a landing holds. Where git
 * reported a conflict, the author has decided. Not thread-safe.
 */
final class MergeErrors {
    private final Mirror mirror;
    private final VersionDiffs diffs;

    MergeErrors(Mirror mirror) {
        this.mirror = mirror;
        this.diffs = new VersionDiffs(mirror);
    }

    /**
     * Returns the paths in which the merge {@code actual} differs from {@code expected}, unless the author has corrected that in the
     * merge's {@code commit} or in {@code head}.
     */
    Set<String> findPaths(Merge expected, Merge actual, String commit, String head) throws GitException {
        Set<String> paths = findRemainingPaths(expected, actual, commit);
        if (!paths.isEmpty()) {
            paths.retainAll(findRemainingPaths(expected, actual, head));
        }
        return paths;
    }

    private Set<String> findRemainingPaths(Merge expected, Merge actual, String head) throws GitException {
        Map<String, FileChange> laterChanges = Maps.uniqueIndex(
                FileChange.readChanges(mirror.getGit(), actual.tree(), head, /* findsRenames= */ true),
                FileChange::oldPath);
        List<FileChange> errors =
                FileChange.readChanges(mirror.getGit(), expected.tree(), actual.tree(), /* findsRenames= */ false);
        // Git has hidden these conflicts. Only a deletion shows that the author has decided them.
        Set<String> paths = new TreeSet<>(expected.conflictingPaths());
        actual.conflictingPaths().forEach(paths::remove);
        paths.removeIf(path -> laterChanges.containsKey(path)
                && !laterChanges.get(path).newVersion().exists());
        for (FileChange error : errors) {
            String path = error.newPath();
            FileChange later = laterChanges.get(path);
            if (!expected.conflictingPaths().contains(path)
                    && remainsWrong(
                            error,
                            later == null ? error.newVersion() : later.newVersion(),
                            actual.conflictingPaths().contains(path))) {
                paths.add(path);
            }
        }
        return paths;
    }

    private boolean remainsWrong(FileChange error, Version head, boolean hasConflict) throws GitException {
        Version expected = error.oldVersion();
        Version actual = error.newVersion();
        if (!expected.exists() || !actual.exists()) {
            return !hasConflict && head.exists() == actual.exists();
        }
        if (!head.exists() || head.equals(expected)) {
            return false;
        }
        if (!hasConflict
                && (head.equals(actual)
                        || (!expected.mode().equals(actual.mode())
                                && head.mode().equals(actual.mode())))) {
            return true;
        }
        Optional<List<Hunk>> hunks = diffs.findHunks(new Pair(expected, actual));
        Optional<List<Hunk>> laterHunks = diffs.findHunks(new Pair(actual, head));
        if (hunks.isEmpty() || laterHunks.isEmpty()) {
            // A patch is too large to read.
            return !hasConflict;
        }
        List<Hunk.Range> conflicts = hasConflict && !hunks.get().isEmpty() ? readConflicts(actual) : List.of();
        if (hasConflict && conflicts.isEmpty()) {
            // The conflict is about the whole file.
            return false;
        }
        return hunks.get().stream()
                .filter(hunk -> !hunk.added().equals(hunk.removed()))
                .filter(hunk -> conflicts.stream().noneMatch(hunk.newRange()::touchesRange))
                .anyMatch(hunk -> !hunk.isUndoneAfter(laterHunks.get()));
    }

    /** Returns the ranges between the conflict markers of {@code version}. */
    private List<Hunk.Range> readConflicts(Version version) throws GitException {
        List<String> lines = Splitter.on('\n')
                .splitToList(mirror.getGit()
                        .runCommand("cat-file", "blob", version.id())
                        .output());
        List<Hunk.Range> ranges = new ArrayList<>();
        int start = 0;
        for (int index = 0; index < lines.size(); index++) {
            if (lines.get(index).startsWith("<<<<<<<")) {
                start = index;
            } else if (lines.get(index).startsWith(">>>>>>>")) {
                ranges.add(new Hunk.Range(start, index + 1));
            }
        }
        return ranges;
    }
}
