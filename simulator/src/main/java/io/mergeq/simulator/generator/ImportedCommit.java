package io.mergeq.simulator.generator;

import java.util.List;
import java.util.OptionalInt;

/**
 * A mainline commit that becomes one change of a workload.
 *
 * @param paths the changed files, at least one
 * @param linesChanged empty if the size is to be drawn
 */
public record ImportedCommit(
        String id, long committedAtS, String author, List<String> paths, OptionalInt linesChanged) {
    public ImportedCommit {
        paths = List.copyOf(paths);
    }
}
