package io.mergeq.simulator.generator;

/** How changed paths are grouped into targets. */
public sealed interface TargetGranularity {
    /** A file's target is its directory, truncated to {@code maxDepth} components. */
    record DirectoryDepth(int maxDepth) implements TargetGranularity {}

    /** The most changed directories are split until the mean dependency count is closest to {@code meanCount}. */
    record MeanDependencies(double meanCount) implements TargetGranularity {}
}
