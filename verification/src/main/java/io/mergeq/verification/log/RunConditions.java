package io.mergeq.verification.log;

/**
 * The conditions under which a log was recorded.
 *
 * @param toleranceS the error of event times
 * @param isCluster whether events may be late, builds may be lost and the budget may change
 */
record RunConditions(double toleranceS, boolean isCluster) {
    /** Virtual time is exact but for rounding to milliseconds. */
    static final RunConditions SIMULATION = new RunConditions(0.01, false);

    boolean isEarly(double actualS, double expectedS) {
        return actualS < expectedS - toleranceS;
    }

    boolean isLate(double actualS, double expectedS) {
        return !isCluster && actualS > expectedS + toleranceS;
    }
}
