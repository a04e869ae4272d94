package io.mergeq.planner.prior;

import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildResult;
import java.util.Arrays;
import java.util.List;

/**
 * Learns whether flakes and real failures end a build at different times. Where they do not, both distributions
 * converge to the same one, and the time of a failure is no evidence.
 */
final class FailureTiming {
    // The bounds of the bins, relative to an earlier passed build of the same head or, without one, to the mean.
    private static final double[] BOUNDS_AFTER_PASS = {0.7, 0.95};
    private static final double[] BOUNDS_WITHOUT_PASS = {0.6, 0.85, 1.1};
    private static final int BIN_COUNT = BOUNDS_AFTER_PASS.length + BOUNDS_WITHOUT_PASS.length + 2;

    /** Builds that fail unusually early or late may still be flakes. */
    private static final double MIN_RATIO = 0.1;

    /** Shares that differ by less than this factor are taken as equal, because they rest on few samples. */
    private static final double NOISE_FACTOR = 2;

    private final MovingAverage[] flakeShares = new MovingAverage[BIN_COUNT];
    private final MovingAverage[] defectShares = new MovingAverage[BIN_COUNT];

    FailureTiming() {
        Arrays.setAll(flakeShares, bin -> new MovingAverage(0.3, 5, 200));
        Arrays.setAll(defectShares, bin -> new MovingAverage(0.3, 5, 200));
    }

    /** Learns from the {@code failure} of a head that has the given {@code builds}. */
    void learnFailure(BuildRecord failure, List<BuildRecord> builds, double meanMs, boolean isFlake) {
        int failureBin = findBin(failure, builds, meanMs);
        boolean followsPass = failureBin <= BOUNDS_AFTER_PASS.length;
        for (int bin = 0; bin < BIN_COUNT; bin++) {
            if (followsPass == (bin <= BOUNDS_AFTER_PASS.length)) {
                (isFlake ? flakeShares : defectShares)[bin].addSample(bin == failureBin ? 1 : 0);
            }
        }
    }

    /** Returns how many times likelier the time of {@code failure} is for a flake than for a real failure. */
    double getFlakeRatio(BuildRecord failure, List<BuildRecord> builds, double meanMs) {
        int bin = findBin(failure, builds, meanMs);
        double ratio = (flakeShares[bin].getMean() + 1e-3) / (defectShares[bin].getMean() + 1e-3);
        return ratio > 1 / NOISE_FACTOR && ratio < NOISE_FACTOR
                ? 1
                : Math.max(MIN_RATIO, Math.min(1 / MIN_RATIO, ratio));
    }

    private static int findBin(BuildRecord failure, List<BuildRecord> builds, double meanMs) {
        long finishedAtMs = failure.spec().fundedAtMs() + failure.getDurationMs();
        for (BuildRecord build : builds) {
            if (build.result() == BuildResult.PASSED
                    && build.spec().fundedAtMs() + build.getDurationMs() <= finishedAtMs) {
                return countBoundsBelow(BOUNDS_AFTER_PASS, failure.getDurationMs() / (build.getDurationMs() + 1.0));
            }
        }
        return BOUNDS_AFTER_PASS.length + 1 + countBoundsBelow(BOUNDS_WITHOUT_PASS, failure.getDurationMs() / meanMs);
    }

    private static int countBoundsBelow(double[] bounds, double value) {
        return (int) Arrays.stream(bounds).filter(bound -> bound < value).count();
    }
}
