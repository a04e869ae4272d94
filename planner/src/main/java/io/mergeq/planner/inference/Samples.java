package io.mergeq.planner.inference;

import java.util.SplittableRandom;

/** Sets of the 64 joint samples of a posterior, as bit masks. */
final class Samples {
    private static final double TOLERANCE = 1e-6;

    private Samples() {}

    /** Returns a random subset of {@code samples} whose size differs by less than 1 from {@code share} of theirs. */
    static long drawShare(long samples, double share, SplittableRandom random) {
        if (!(share < 1 - TOLERANCE)) {
            return samples;
        }
        int remainingCount = Long.bitCount(samples);
        int missingCount = (int) (share * remainingCount + random.nextDouble());
        long subset = 0;
        for (long remaining = samples; missingCount > 0; remaining &= remaining - 1) {
            if (random.nextInt(remainingCount--) < missingCount) {
                subset |= Long.lowestOneBit(remaining);
                missingCount--;
            }
        }
        return subset;
    }
}
