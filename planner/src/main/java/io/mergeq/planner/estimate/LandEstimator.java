package io.mergeq.planner.estimate;

import io.mergeq.planner.estimate.DependencySnapshot.Node;
import io.mergeq.planner.estimate.DependencySnapshot.PathBuild;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Estimates land times by Monte Carlo simulation, on any thread. A trial samples each change's outcome and build
 * duration in queue order. A change lands when its dependencies are final and a build that matches their sampled
 * outcomes has passed. If no current build matches, a new one starts once the last unexpected outcome is detected.
 */
public final class LandEstimator {
    private static final int MAX_TRIAL_COUNT = 200;
    private static final int MIN_TRIAL_COUNT = 30;
    /** Bounds the product of nodes and trials, down to {@link #MIN_TRIAL_COUNT}. */
    private static final int MAX_SAMPLE_COUNT = 300_000;

    private final DependencySnapshot snapshot;
    private final TimingModel model;
    private final long nowMs;
    /** The fixed seed makes coordinators with equal inputs agree. */
    private final SplittableRandom random = new SplittableRandom(0);

    private final double[] landProbabilities;
    private final int trialCount;
    private final int[][] dependencies;
    private final EmpiricalDistribution[] durations;
    private final boolean[] lands;
    private final long[] detectedAtMs;
    private final long[] resolvedAtMs;

    private LandEstimator(DependencySnapshot snapshot, double[] landProbabilities, TimingModel model, long nowMs) {
        this.snapshot = snapshot;
        this.landProbabilities = landProbabilities;
        this.model = model;
        this.nowMs = nowMs;
        lands = new boolean[snapshot.nodes().size()];
        trialCount = Math.max(MIN_TRIAL_COUNT, Math.min(MAX_TRIAL_COUNT, MAX_SAMPLE_COUNT / lands.length));
        dependencies = snapshot.nodes().stream()
                .map(node ->
                        node.dependencies().stream().mapToInt(Integer::intValue).toArray())
                .toArray(int[][]::new);
        durations = snapshot.nodes().stream()
                .map(node -> model.getDurations(node.spec().targets().size()))
                .toArray(EmpiricalDistribution[]::new);
        detectedAtMs = new long[lands.length];
        resolvedAtMs = new long[lands.length];
    }

    /**
     * Returns an estimate for each node of {@code snapshot}, which must have at least one. Returns none if {@code model} knows
     * no build duration or no build can run.
     */
    public static List<LandEstimate> estimateLandTimes(
            DependencySnapshot snapshot, double[] landProbabilities, TimingModel model, long nowMs) {
        return model.durations.getCount() == 0 || snapshot.slotCount() == 0
                ? List.of()
                : new LandEstimator(snapshot, landProbabilities, model, nowMs).runTrials();
    }

    public static boolean isLikely(double probability) {
        return probability >= 0.5;
    }

    private List<LandEstimate> runTrials() {
        long[][] landTimesMs = new long[lands.length][trialCount];
        long[][] resolveTimesMs = new long[lands.length][trialCount];
        for (int trial = 0; trial < trialCount; trial++) {
            for (int index = 0; index < lands.length; index++) {
                Node node = snapshot.nodes().get(index);
                landTimesMs[index][trial] = sampleLanding(node, index);
                lands[index] = random.nextDouble() < landProbabilities[index];
                resolvedAtMs[index] = lands[index] ? landTimesMs[index][trial] : sampleFailure(node, index);
                resolveTimesMs[index][trial] = resolvedAtMs[index];
            }
        }
        return IntStream.range(0, lands.length)
                .mapToObj(index -> summarizeTrials(landTimesMs[index], resolveTimesMs[index]))
                .toList();
    }

    private LandEstimate summarizeTrials(long[] landTimesMs, long[] resolveTimesMs) {
        Arrays.sort(landTimesMs);
        Arrays.sort(resolveTimesMs);
        return new LandEstimate(
                landTimesMs[trialCount / 10],
                landTimesMs[trialCount / 2],
                landTimesMs[trialCount * 9 / 10],
                resolveTimesMs[trialCount / 2]);
    }

    private long sampleLanding(Node node, int index) {
        long unblockedAtMs = nowMs;
        long pathKnownAtMs = nowMs;
        List<Integer> failedDependencies = new ArrayList<>();
        for (int dependency : dependencies[index]) {
            unblockedAtMs = Math.max(unblockedAtMs, resolvedAtMs[dependency]);
            if (!lands[dependency] && !node.paths().isEmpty()) {
                failedDependencies.add(dependency);
            }
            if (lands[dependency] != isLikely(landProbabilities[dependency])) {
                pathKnownAtMs = Math.max(pathKnownAtMs, detectedAtMs[dependency]);
            }
        }
        detectedAtMs[index] = samplePassTimeMs(node, index, failedDependencies, pathKnownAtMs);
        return Math.max(unblockedAtMs, detectedAtMs[index]);
    }

    private long samplePassTimeMs(Node node, int index, List<Integer> failedDependencies, long pathKnownAtMs) {
        long startMs = Math.max(pathKnownAtMs, getFundingTimeMs(node));
        for (PathBuild path : node.paths()) {
            if (path.omittedDependencies().equals(failedDependencies)) {
                if (path.passed()) {
                    return nowMs;
                }
                startMs = Math.min(startMs, path.fundedAtMs());
            }
        }
        int attemptCount = random.nextDouble() < model.flakeProbability ? 2 : 1;
        return Math.max(nowMs, startMs + attemptCount * sampleDurationMs(node, index));
    }

    /** A failure that has been detected still needs a confirming build. */
    private long sampleFailure(Node node, int index) {
        Long confirmationAtMs = node.confirmationAtMs();
        if (confirmationAtMs != null && !isLikely(landProbabilities[index])) {
            detectedAtMs[index] = nowMs;
            return Math.max(nowMs, confirmationAtMs);
        }
        long startMs = node.paths().isEmpty()
                ? getFundingTimeMs(node)
                : node.paths().get(0).fundedAtMs();
        detectedAtMs[index] = Math.max(nowMs, startMs + sampleDurationMs(node, index));
        return detectedAtMs[index];
    }

    private long sampleDurationMs(Node node, int index) {
        if (node.durationMs() != null) {
            return node.durationMs();
        }
        long elapsedMs =
                node.paths().isEmpty() ? 0 : nowMs - node.paths().get(0).fundedAtMs();
        return durations[index].sampleValueMs(elapsedMs, random);
    }

    /** Returns the time by which all slots together have served the backlog. */
    private long getFundingTimeMs(Node node) {
        return nowMs + node.backlogCount() * model.durations.getMedianMs() / snapshot.slotCount();
    }
}
