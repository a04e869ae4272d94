package io.mergeq.planner.prior;

/** A mean that starts from an initial estimate and then follows about the latest {@code windowSize} samples. */
public final class MovingAverage {
    private final double windowSize;
    private double weight;
    private double mean;

    public MovingAverage(double initialMean, double initialWeight, double windowSize) {
        this.mean = initialMean;
        this.weight = initialWeight;
        this.windowSize = windowSize;
    }

    public void addSample(double value) {
        weight = Math.min(windowSize, weight + 1);
        mean += (value - mean) / weight;
    }

    public double getMean() {
        return mean;
    }
}
