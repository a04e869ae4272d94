package io.mergeq.benchmarks.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** A thread-safe sample of durations in milliseconds. */
final class Latencies {
    private record Sample(long startedAtMs, double durationMs) {}

    private final List<Sample> samples = new ArrayList<>();

    /** Adds a duration that has just ended. */
    void addSample(double durationMs) {
        addSample(System.currentTimeMillis() - (Double.isFinite(durationMs) ? Math.round(durationMs) : 0), durationMs);
    }

    synchronized void addSample(long startedAtMs, double durationMs) {
        samples.add(new Sample(startedAtMs, durationMs));
    }

    synchronized Latencies selectFiniteSamples() {
        Latencies finite = new Latencies();
        samples.stream().filter(sample -> Double.isFinite(sample.durationMs())).forEach(finite.samples::add);
        return finite;
    }

    /** Returns one CSV row for each sample: {@code measure}, its start in epoch milliseconds, and its duration. */
    synchronized List<String> formatRows(String measure) {
        return samples.stream()
                .sorted(Comparator.comparingLong(Sample::startedAtMs))
                .map(sample ->
                        String.format(Locale.ROOT, "%s,%d,%.1f", measure, sample.startedAtMs(), sample.durationMs()))
                .toList();
    }

    /** Returns the nearest-rank quantile, or NaN if there is no sample. */
    synchronized double computeQuantileMs(double quantile) {
        samples.sort(Comparator.comparingDouble(Sample::durationMs));
        return samples.isEmpty()
                ? Double.NaN
                : samples.get((int) Math.ceil(quantile * samples.size()) - 1).durationMs();
    }

    @Override
    public synchronized String toString() {
        return String.format(
                Locale.ROOT,
                "p50 %.1f, p99 %.1f, maximum %.1f ms (%d samples)",
                computeQuantileMs(0.5),
                computeQuantileMs(0.99),
                computeQuantileMs(1),
                samples.size());
    }
}
