package io.mergeq.git.targets;

/**
 * The build graph of one tree.
 *
 * @param linkedInputs the further paths that the targets of {@code declared} read through symbolic links
 */
record TreeGraph(TargetGraph declared, TargetGraph linkedInputs) {
    static final TreeGraph EMPTY = new TreeGraph(TargetGraph.EMPTY, TargetGraph.EMPTY);
}
