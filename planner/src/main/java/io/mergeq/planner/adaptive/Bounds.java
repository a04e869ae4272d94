package io.mergeq.planner.adaptive;

/** Minimum and maximum for the hot path. Those of {@link Math} take six instructions, to handle NaN and negative zero. */
final class Bounds {
    private Bounds() {}

    static double min(double left, double right) {
        return left < right ? left : right;
    }

    static double max(double left, double right) {
        return left > right ? left : right;
    }

    static double clamp(double value, double lower, double upper) {
        return max(lower, min(upper, value));
    }
}
