package io.mergeq.simulator.generator;

/** Orders a repository's targets by how many changes affect them. */
interface TargetRanking {
    /** Returns the target whose popularity at {@code timeS} has {@code rank}, counted from 0. */
    String getTarget(int rank, double timeS);
}
