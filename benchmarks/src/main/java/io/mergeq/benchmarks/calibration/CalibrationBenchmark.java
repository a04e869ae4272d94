package io.mergeq.benchmarks.calibration;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Compares the default policy's predicted probability that a pending change does not land with what then happens. */
public final class CalibrationBenchmark {
    private static final double[] BIN_UPPER_BOUNDS = {0.01, 0.03, 0.1, 0.3, 0.7, 0.95, 1};
    private static final long SAMPLE_INTERVAL_MS = 120_000;
    private static final long SEED = 101;

    private final Map<ChangeId, List<Double>> predictions = new HashMap<>();
    private final long[] sampleCounts = new long[BIN_UPPER_BOUNDS.length];
    private final long[] notLandedCounts = new long[BIN_UPPER_BOUNDS.length];
    private final double[] predictionSums = new double[BIN_UPPER_BOUNDS.length];
    private Runnable sampler = () -> {};
    private long nextSampleAtMs;

    private CalibrationBenchmark() {}

    /** Takes profile names; the default is {@code peak} and {@code opaque}. */
    public static void main(String[] arguments) {
        for (String name : arguments.length == 0 ? List.of("peak", "opaque") : List.of(arguments)) {
            Profile profile =
                    Profile.findByName(name).orElseThrow(() -> new IllegalArgumentException("unknown profile " + name));
            CalibrationBenchmark benchmark = new CalibrationBenchmark();
            Simulator.runWorkload(
                    WorkloadGenerator.generateWorkload(profile.getDescription(), SEED),
                    benchmark::createPlanner,
                    benchmark::observeTransition);
            benchmark.printBins(name);
        }
    }

    private Planner createPlanner(QueueView queue) {
        Planner planner = Policy.DEFAULT.createPlanner(queue, List.of());
        sampler = () -> {
            for (PendingChange change : queue.getPendingChanges()) {
                predictions
                        .computeIfAbsent(change.getId(), unused -> new ArrayList<>())
                        .add(1 - planner.getLandProbability(change));
            }
        };
        return planner;
    }

    private void observeTransition(Transition transition) {
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.ChangeResolved resolved) {
                for (double prediction :
                        predictions.getOrDefault(resolved.outcome().spec().id(), List.of())) {
                    addSample(prediction, resolved.outcome().isLanded());
                }
            }
        }
        if (transition.timeMs() >= nextSampleAtMs) {
            nextSampleAtMs = transition.timeMs() + SAMPLE_INTERVAL_MS;
            sampler.run();
        }
    }

    private void addSample(double prediction, boolean landed) {
        int bin = 0;
        while (prediction > BIN_UPPER_BOUNDS[bin]) {
            bin++;
        }
        sampleCounts[bin]++;
        notLandedCounts[bin] += landed ? 0 : 1;
        predictionSums[bin] += prediction;
    }

    private void printBins(String profileName) {
        for (int bin = 0; bin < BIN_UPPER_BOUNDS.length; bin++) {
            System.out.printf(
                    Locale.ROOT,
                    "%s: risk up to %.0f%%: %d samples, predicted %.2f%%, observed %.2f%%%n",
                    profileName,
                    100 * BIN_UPPER_BOUNDS[bin],
                    sampleCounts[bin],
                    100 * predictionSums[bin] / sampleCounts[bin],
                    100.0 * notLandedCounts[bin] / sampleCounts[bin]);
        }
    }
}
