package io.mergeq.planner.prior;

/** An online Bayesian logistic regression (an extended Kalman filter) whose weights may drift. */
final class LogisticRegression {
    private final double[] weights;
    private final double[][] covariance;
    private final double[] initialVariances;
    private final double driftPerSample;

    /** Each sample adds {@code driftPerSample} of a weight's initial variance, up to that initial variance. */
    LogisticRegression(double[] initialWeights, double[] initialVariances, double driftPerSample) {
        this.weights = initialWeights.clone();
        this.initialVariances = initialVariances.clone();
        this.driftPerSample = driftPerSample;
        this.covariance = new double[weights.length][weights.length];
        for (int index = 0; index < weights.length; index++) {
            covariance[index][index] = initialVariances[index];
        }
    }

    double predictProbability(double[] features) {
        return 1 / (1 + Math.exp(-computeDotProduct(weights, features)));
    }

    /** Adds a sample whose odds are {@code oddsFactor} times those that its features predict, for other reasons. */
    void addSample(double[] features, double oddsFactor, boolean positive) {
        double probability = 1 / (1 + Math.exp(-computeDotProduct(weights, features)) / oddsFactor);
        double curvature = Math.max(1e-3, probability * (1 - probability));
        double[] direction = new double[weights.length];
        for (int row = 0; row < weights.length; row++) {
            if (covariance[row][row] < initialVariances[row]) {
                covariance[row][row] += driftPerSample * initialVariances[row];
            }
            direction[row] = computeDotProduct(covariance[row], features);
        }
        double damping = 1 + curvature * computeDotProduct(direction, features);
        for (int row = 0; row < weights.length; row++) {
            weights[row] += direction[row] * ((positive ? 1 : 0) - probability) / damping;
            for (int column = 0; column < weights.length; column++) {
                covariance[row][column] -= curvature * direction[row] * direction[column] / damping;
            }
        }
    }

    private static double computeDotProduct(double[] left, double[] right) {
        double sum = 0;
        for (int index = 0; index < left.length; index++) {
            sum += left[index] * right[index];
        }
        return sum;
    }
}
