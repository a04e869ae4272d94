package io.mergeq.planner.prior;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import java.util.Arrays;
import java.util.List;

/**
 * Learns whether flakes and real failures end a build at different times. Where they do not, both distributions
 * converge to the same one, and the time of a failure is no evidence.
 */
final class FailureTiming {
    // The bounds of the bins, relative to a complete build of the same head or, without one, to the mean.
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
        long delayMs = failure.getFailureDelayMs(test -> true);
        addSample(findBin(failure, delayMs, builds, meanMs), isFlake);
        if (hasRunToItsEnd(failure)) {
            addSample(findBinOfReport(failure, delayMs, builds, meanMs), isFlake);
        }
    }

    private void addSample(int failureBin, boolean isFlake) {
        boolean followsPass = failureBin <= BOUNDS_AFTER_PASS.length;
        for (int bin = 0; bin < BIN_COUNT; bin++) {
            if (followsPass == (bin <= BOUNDS_AFTER_PASS.length)) {
                (isFlake ? flakeShares : defectShares)[bin].addSample(bin == failureBin ? 1 : 0);
            }
        }
    }

    /** Returns how many times likelier a failure {@code delayMs} after the funding of {@code failure} is for a flake than for a real failure. */
    double getFlakeRatio(BuildRecord failure, long delayMs, List<BuildRecord> builds, double meanMs) {
        int bin = findBin(failure, delayMs, builds, meanMs);
        double ratio = (flakeShares[bin].getMean() + 1e-3) / (defectShares[bin].getMean() + 1e-3);
        return ratio > 1 / NOISE_FACTOR && ratio < NOISE_FACTOR
                ? 1
                : Math.max(MIN_RATIO, Math.min(1 / MIN_RATIO, ratio));
    }

    /** Returns whether {@code failure} has continued after its failures, so that it has taken as long as a pass. */
    static boolean hasRunToItsEnd(BuildRecord failure) {
        return failure.getTestResults().listsAllFailures()
                && !failure.reportedFailures().isEmpty();
    }

    private static int findBin(BuildRecord failure, long delayMs, List<BuildRecord> builds, double meanMs) {
        return hasRunToItsEnd(failure)
                ? countBoundsBelow(BOUNDS_AFTER_PASS, delayMs / (failure.getDurationMs() + 1.0))
                : findBinOfReport(failure, delayMs, builds, meanMs);
    }

    /** Returns the bin of a failure at the time of its report. */
    private static int findBinOfReport(BuildRecord failure, long delayMs, List<BuildRecord> builds, double meanMs) {
        long finishedAtMs = failure.spec().fundedAtMs() + delayMs;
        for (BuildRecord build : builds) {
            if (build.result() == BuildResult.PASSED
                    && build.spec().fundedAtMs() + build.getDurationMs() <= finishedAtMs) {
                return countBoundsBelow(BOUNDS_AFTER_PASS, delayMs / (build.getDurationMs() + 1.0));
            }
        }
        return BOUNDS_AFTER_PASS.length + 1 + countBoundsBelow(BOUNDS_WITHOUT_PASS, (double) delayMs / meanMs);
    }

    private static int countBoundsBelow(double[] bounds, double value) {
        return (int) Arrays.stream(bounds).filter(bound -> bound < value).count();
    }
}
