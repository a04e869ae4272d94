package io.mergeq.planner.inference;

/** The partial explanations in an {@link ExplanationLattice} that the later suspects cannot tell apart. */
final class LatticeState {
    final long explainedMask;

    /** The part of {@link #explainedMask} that a cause other than an intermittent defect explains. */
    final long certainMask;

    /** The total weight of the partial explanations. */
    double forwardWeight;

    /** Estimates the weight of the complete explanations, in a step that must be pruned. */
    double score;

    /** The total weight of their completions. */
    double backwardWeight;

    /** The part of {@link #backwardWeight} whose edges have taken their samples. */
    double sampledWeight;

    /** The samples that have reached this state and taken no edge yet. */
    long samples;

    LatticeState(long explainedMask, long certainMask) {
        this.explainedMask = explainedMask;
        this.certainMask = certainMask;
    }
}
