package io.mergeq.simulator.generator;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How changed paths are grouped into targets. */
public sealed interface TargetGranularity {
    /** A file's target is its directory, truncated to {@code maxDepth} components. */
    record DirectoryDepth(int maxDepth) implements TargetGranularity {}

    /** The most changed directories are split until the mean dependency count is closest to {@code meanCount}. */
    record MeanDependencies(double meanCount) implements TargetGranularity {}

    /**
     * The repository's own target graph.
     *
     * @param meanCount if not null, the history is divided among as many independent copies of the graph as bring the
     *     mean dependency count closest to this value
     */
    record Graph(
            Function<ImportedCommit, TargetEdit> findEdit,
            @Nullable Double meanCount) implements TargetGranularity {}
}
