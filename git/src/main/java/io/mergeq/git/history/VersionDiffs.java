package io.mergeq.git.history;

import com.google.common.collect.Lists;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.history.FileChange.Version;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Compares versions of files, whatever their paths, with a constant number of processes for many pairs. Not thread-safe. */
final class VersionDiffs {
    private final Mirror mirror;
    private final Map<Pair, Optional<List<Hunk>>> hunksByPair = new HashMap<>();

    record Pair(Version oldVersion, Version newVersion) {}

    VersionDiffs(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Returns the hunks of text, or empty if the patch is too large. A binary file, a link and a submodule have no hunks. */
    Optional<List<Hunk>> findHunks(Pair pair) throws GitException {
        readPairs(List.of(pair));
        return hunksByPair.getOrDefault(pair, Optional.of(List.of()));
    }

    /** Caches the results of {@link #findHunks} for {@code pairs}. */
    void readPairs(Collection<Pair> pairs) throws GitException {
        List<Pair> unreadPairs = pairs.stream()
                .filter(pair ->
                        !hunksByPair.containsKey(pair) && !pair.oldVersion.id().equals(pair.newVersion.id()))
                .distinct()
                .toList();
        if (!unreadPairs.isEmpty()) {
            readPatch(unreadPairs);
        }
    }

    private void readPatch(List<Pair> pairs) throws GitException {
        List<LineChanges> changes = LineChanges.readChanges(
                mirror.getGit(),
                List.of(new Diff(writeCommit(pairs, Pair::oldVersion), writeCommit(pairs, Pair::newVersion))),
                /* readsWords= */ true);
        if (changes.isEmpty() && pairs.size() > 1) {
            for (List<Pair> half : Lists.partition(pairs, (pairs.size() + 1) / 2)) {
                readPatch(half);
            }
            return;
        }
        for (int index = 0; index < pairs.size(); index++) {
            String header = "diff --git a/" + index + " b/" + index;
            hunksByPair.put(
                    pairs.get(index),
                    changes.stream()
                            .findFirst()
                            .map(lines -> lines.hunksByFile().get(header).stream()
                                    .filter(hunk -> !hunk.isBinary())
                                    .toList()));
        }
    }

    /** Writes a commit that has one {@code side} of each of {@code pairs}, with its index as the path. */
    private String writeCommit(List<Pair> pairs, Function<Pair, Version> side) throws GitException {
        StringBuilder entries = new StringBuilder();
        for (int index = 0; index < pairs.size(); index++) {
            Version version = side.apply(pairs.get(index));
            if (version.isRegularFile()) {
                entries.append("100644 blob " + version.id() + "\t" + index + "\n");
            }
        }
        String tree = mirror.getGit().runWithInput(entries.toString(), "mktree").getFirstLine();
        return new CommitWriter(mirror).writeInternalCommit(tree, List.of(), ChangeApplier.TRIAL_TIME_S, "");
    }
}
