package io.mergeq.planner.adaptive;

import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.Priority;
import java.util.Arrays;

/** The latencies of the latest landed changes of normal priority. */
final class LatencyWindow {
    private static final int MIN_SAMPLE_COUNT = 50;

    private final double[] latenciesMs = new double[1000];
    private long sampleCount;

    void learnOutcome(ChangeOutcome outcome) {
        if (outcome.isLanded() && outcome.spec().priority() == Priority.NORMAL) {
            latenciesMs[(int) (sampleCount++ % latenciesMs.length)] =
                    (double) (outcome.resolvedAtMs() - outcome.acceptedAtMs());
        }
    }

    boolean hasEnoughSamples() {
        return sampleCount >= MIN_SAMPLE_COUNT;
    }

    /** Returns the latency at {@code quantile}. It requires {@link #hasEnoughSamples}. */
    double getQuantileMs(double quantile) {
        double[] sorted = Arrays.copyOf(latenciesMs, (int) Math.min(sampleCount, latenciesMs.length));
        Arrays.sort(sorted);
        return sorted[(int) (quantile * (sorted.length - 1))];
    }
}
