package io.mergeq.planner.inference;

import java.util.List;

/**
 * Divides the least possible negated log probability of an explanation among the failures that it must explain.
 *
 * <p>The costs are a solution of the dual of the weighted set cover problem: no flake costs less than its failure, and no cause less
 * than the failures that it explains. All costs rise together, and each stops when a flake or a cause becomes tight. They let
 * {@link ExplanationLattice} compare partial explanations that cover different failures. They affect only what it prunes.
 */
final class FailureCosts {
    private static final double TOLERANCE = 1e-9;

    private FailureCosts() {}

    static double[] computeCosts(List<Cause> causes, double[] flakeProbabilities) {
        int failureCount = flakeProbabilities.length;
        long[] masks = new long[causes.size() + failureCount];
        double[] slacks = new double[masks.length];
        int count = 0;
        for (int index = 0; index < failureCount; index++) {
            masks[count] = 1L << index;
            slacks[count++] = -Math.log(flakeProbabilities[index]);
        }
        for (Cause cause : causes) {
            masks[count] = cause.failureMask;
            slacks[count++] = computeCauseCost(cause);
        }
        double[] costs = new double[failureCount];
        double level = 0;
        for (long rising = -1L >>> (Long.SIZE - failureCount); rising != 0; ) {
            double step = Double.POSITIVE_INFINITY;
            for (int index = 0; index < count; index++) {
                step = Math.min(step, slacks[index] / Long.bitCount(masks[index]));
            }
            level += step;
            long tight = 0;
            for (int index = 0; index < count; index++) {
                slacks[index] -= step * Long.bitCount(masks[index]);
                tight |= slacks[index] < TOLERANCE ? masks[index] : 0;
            }
            for (long remaining = tight; remaining != 0; remaining &= remaining - 1) {
                costs[Long.numberOfTrailingZeros(remaining)] = level;
            }
            rising &= ~tight;
            count = retainConstraints(masks, slacks, count, rising);
        }
        return costs;
    }

    /** An intermittent defect fails each build with a probability of one half, and every other cause fails it for certain. */
    private static double computeCauseCost(Cause cause) {
        double costPerFailure = cause.kind == Cause.Kind.INTERMITTENT ? Math.log(2) : 0;
        return Math.max(0, -Math.log(cause.odds)) + Long.bitCount(cause.failureMask) * costPerFailure;
    }

    /** Restricts the first {@code count} masks to {@code rising}, removes the empty ones, and returns how many remain. */
    private static int retainConstraints(long[] masks, double[] slacks, int count, long rising) {
        int retainedCount = 0;
        for (int index = 0; index < count; index++) {
            if ((masks[index] & rising) != 0) {
                masks[retainedCount] = masks[index] & rising;
                slacks[retainedCount++] = slacks[index];
            }
        }
        return retainedCount;
    }
}
