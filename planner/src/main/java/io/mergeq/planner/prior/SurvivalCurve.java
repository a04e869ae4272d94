package io.mergeq.planner.prior;

import java.util.Arrays;

/** The share of builds that are still running after a given multiple of the mean duration. */
final class SurvivalCurve {
    private static final int POINT_COUNT = 24;
    private static final int POINTS_PER_MEAN = 16;

    private final MovingAverage[] shares = new MovingAverage[POINT_COUNT];

    SurvivalCurve() {
        Arrays.setAll(shares, point -> new MovingAverage(1, 3, 300));
    }

    void addSample(double relativeDuration) {
        for (int point = 0; point < POINT_COUNT; point++) {
            shares[point].addSample(relativeDuration * POINTS_PER_MEAN > point ? 1 : 0);
        }
    }

    double getShare(double relativeElapsed) {
        return shares[(int) Math.max(0, Math.min(POINT_COUNT - 1, relativeElapsed * POINTS_PER_MEAN))].getMean();
    }
}
