package io.mergeq.planner.adaptive;

import java.util.List;

/** One path of a head, and the builds that run it or have decided it. */
final class CandidatePath {
    /** In queue order. */
    final List<Head> excluded;

    /** See {@link Head#computePathKey}. */
    final long key;

    final double probability;

    /** The probability that a build of this path finishes and is not failed by a dependency. */
    final double conclusiveProbability;

    /** The number of further passes after which the head lands if this path holds. */
    int missingPassCount;

    /** Whether the finished builds fail the head if this path holds, unless new evidence clears the head. */
    boolean failed;

    /** The number of further failed builds that the verdict of an unsound head needs if this path holds. */
    int missingFailureCount;

    /** Whether a build of this path is on a worker that has stopped responding. */
    boolean interrupted;

    /** The duration of a new build of this path, relative to one that skips no target. */
    double durationRatio = 1;

    boolean hasSpeculativeBuild;

    /** The running builds that may still pass. */
    int runningCount;

    /** The running builds that have reported a failure. */
    int failingCount;

    int failureCount;
    double earliestFinishMs = Double.POSITIVE_INFINITY;

    /** The value of one more build of this path can no longer exceed this. */
    double valueBound = Double.POSITIVE_INFINITY;

    CandidatePath(List<Head> excluded, long key, double probability, double conclusiveProbability) {
        this.excluded = excluded;
        this.key = key;
        this.probability = probability;
        this.conclusiveProbability = conclusiveProbability;
    }

    boolean isDecided() {
        return missingPassCount <= 0;
    }
}
