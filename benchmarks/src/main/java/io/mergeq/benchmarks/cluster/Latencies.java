package io.mergeq.benchmarks.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** A thread-safe sample of durations in milliseconds. */
final class Latencies {
    private final List<Double> samplesMs = new ArrayList<>();

    synchronized void addSample(double durationMs) {
        samplesMs.add(durationMs);
    }

    /** Returns the nearest-rank quantile, or NaN if there is no sample. */
    synchronized double computeQuantileMs(double quantile) {
        Collections.sort(samplesMs);
        return samplesMs.isEmpty() ? Double.NaN : samplesMs.get((int) Math.ceil(quantile * samplesMs.size()) - 1);
    }

    @Override
    public synchronized String toString() {
        return String.format(
                Locale.ROOT,
                "p50 %.1f, p99 %.1f, maximum %.1f ms (%d samples)",
                computeQuantileMs(0.5),
                computeQuantileMs(0.99),
                computeQuantileMs(1),
                samplesMs.size());
    }
}
