package io.mergeq.planner.grouping;

/**
 * Learns how the duration of a passed build depends on its members, by linear regression with exponential forgetting. The terms are a
 * constant, the excess of the longest of several members, and the work of the further targets.
 */
final class GroupDurations {
    private static final int TERM_COUNT = 3;
    private static final double RETENTION = 0.998;
    private static final double INITIAL_WEIGHT = 3;

    /** The prior on the second coefficient, relative to the first. */
    private static final double PRIOR_SPREAD = 0.3;

    private static final double PRIOR_WEIGHT = 0.5;
    private static final double MIN_DURATION_MS = 100;

    /** About three standard errors of the third coefficient after one pair. */
    private static final double WORK_SHARE_MARGIN = 1.2;

    /** The normal equations, each with its right-hand side. */
    private final double[][] equations = new double[TERM_COUNT][TERM_COUNT + 1];

    private double singleMs = MIN_DURATION_MS;
    private double spread = PRIOR_SPREAD;
    private double workShare;

    /** {@code knownMs} is the duration of a single build, or 0 if none has passed. */
    GroupDurations(double knownMs) {
        if (knownMs > 0) {
            addSample(equations, new double[] {1, 0, 0}, knownMs, INITIAL_WEIGHT);
            solveEquations();
        }
    }

    boolean hasSamples() {
        return equations[0][0] > 0;
    }

    /** Returns a value that {@link #getWorkShare} exceeds with high confidence. */
    double getMinWorkShare() {
        return workShare - WORK_SHARE_MARGIN / Math.sqrt(1 + equations[2][2]);
    }

    /** Returns the duration of a build with one member or, before the first pass, a lower bound. */
    double getSingleMs() {
        return singleMs;
    }

    /** Returns the share of a build that grows with the work of its targets. */
    double getWorkShare() {
        return workShare;
    }

    /** Returns the duration of a build relative to {@link #getSingleMs}. */
    double predictRatio(int memberCount, double work) {
        return 1 + spread * computeSpreadTerm(memberCount) + workShare * Math.max(0, work - 1);
    }

    void learnLowerBound(double elapsedMs) {
        singleMs = hasSamples() ? singleMs : Math.max(singleMs, elapsedMs);
    }

    void learnDuration(int memberCount, double work, double durationMs) {
        for (double[] equation : equations) {
            for (int column = 0; column < equation.length; column++) {
                equation[column] *= RETENTION;
            }
        }
        addSample(equations, new double[] {1, computeSpreadTerm(memberCount), Math.max(0, work - 1)}, durationMs, 1);
        solveEquations();
    }

    private static double computeSpreadTerm(int memberCount) {
        return (memberCount - 1.0) / (memberCount + 1);
    }

    private static void addSample(double[][] system, double[] terms, double value, double weight) {
        for (int row = 0; row < TERM_COUNT; row++) {
            for (int column = 0; column < TERM_COUNT; column++) {
                system[row][column] += weight * terms[row] * terms[column];
            }
            system[row][TERM_COUNT] += weight * terms[row] * value;
        }
    }

    /** The priors make the system positive definite, so Gauss-Jordan elimination needs no pivoting. */
    private void solveEquations() {
        double[][] system = {equations[0].clone(), equations[1].clone(), equations[2].clone()};
        addSample(system, new double[] {-PRIOR_SPREAD, 1, 0}, 0, PRIOR_WEIGHT);
        addSample(system, new double[] {0, 0, 1}, 0, PRIOR_WEIGHT);
        for (int pivot = 0; pivot < TERM_COUNT; pivot++) {
            for (int row = 0; row < TERM_COUNT; row++) {
                double factor = row == pivot ? 0 : system[row][pivot] / system[pivot][pivot];
                for (int column = 0; column <= TERM_COUNT; column++) {
                    system[row][column] -= factor * system[pivot][column];
                }
            }
        }
        double meanMs = equations[0][TERM_COUNT] / equations[0][0];
        singleMs = Math.max(Math.max(MIN_DURATION_MS, meanMs / 16), system[0][TERM_COUNT] / system[0][0]);
        spread = Math.max(0, system[1][TERM_COUNT] / system[1][1] / singleMs);
        workShare = Math.max(0, system[2][TERM_COUNT] / system[2][2] / singleMs);
    }
}
