package io.mergeq.planner.estimate;

import io.mergeq.planner.estimate.DependencySnapshot.Node;
import io.mergeq.planner.estimate.DependencySnapshot.PathBuild;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Estimates a land time by Monte Carlo simulation, on any thread. A trial samples each change's outcome and build
 * duration in queue order. A change lands when its dependencies are final and a build that matches their sampled
 * outcomes has passed. If no current build matches, a new one starts once the last unexpected outcome is detected.
 */
public final class LandEstimator {
    private static final int TRIAL_COUNT = 200;

    private final DependencySnapshot snapshot;
    private final TimingModel model;
    private final long nowMs;
    /** The fixed seed makes coordinators with equal inputs agree. */
    private final SplittableRandom random = new SplittableRandom(0);

    private final boolean[] lands;
    private final long[] detectedAtMs;
    private final long[][] resolvedAtMs;

    private LandEstimator(DependencySnapshot snapshot, TimingModel model, long nowMs) {
        this.snapshot = snapshot;
        this.model = model;
        this.nowMs = nowMs;
        lands = new boolean[snapshot.nodes().size()];
        detectedAtMs = new long[lands.length];
        resolvedAtMs = new long[lands.length][TRIAL_COUNT];
    }

    /** Returns the estimate, or null if {@code model} knows no build duration or no build can run. */
    public static @Nullable LandEstimate estimateLandTime(DependencySnapshot snapshot, TimingModel model, long nowMs) {
        return model.durations.getCount() == 0 || snapshot.slotCount() == 0
                ? null
                : new LandEstimator(snapshot, model, nowMs).runTrials();
    }

    private LandEstimate runTrials() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            for (int index = 0; index < lands.length; index++) {
                Node node = snapshot.nodes().get(index);
                lands[index] = index == lands.length - 1 || random.nextDouble() < node.landProbability();
                resolvedAtMs[index][trial] =
                        lands[index] ? sampleLanding(node, index, trial) : sampleFailure(node, index);
            }
        }
        Arrays.stream(resolvedAtMs).forEach(Arrays::sort);
        long[] headTimesMs = resolvedAtMs[lands.length - 1];
        return new LandEstimate(
                headTimesMs[TRIAL_COUNT / 10],
                headTimesMs[TRIAL_COUNT / 2],
                headTimesMs[TRIAL_COUNT * 9 / 10],
                Arrays.stream(resolvedAtMs)
                        .map(timesMs -> timesMs[TRIAL_COUNT / 2])
                        .toList());
    }

    private long sampleLanding(Node node, int index, int trial) {
        long unblockedAtMs = nowMs;
        long pathKnownAtMs = nowMs;
        List<Integer> failedDependencies = new ArrayList<>();
        for (int dependency : node.dependencies()) {
            unblockedAtMs = Math.max(unblockedAtMs, resolvedAtMs[dependency][trial]);
            if (!lands[dependency]) {
                failedDependencies.add(dependency);
            }
            if (lands[dependency] != snapshot.nodes().get(dependency).isLikelyToLand()) {
                pathKnownAtMs = Math.max(pathKnownAtMs, detectedAtMs[dependency]);
            }
        }
        detectedAtMs[index] = samplePassTimeMs(node, failedDependencies, pathKnownAtMs);
        return Math.max(unblockedAtMs, detectedAtMs[index]);
    }

    private long samplePassTimeMs(Node node, List<Integer> failedDependencies, long pathKnownAtMs) {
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
        return Math.max(nowMs, startMs + attemptCount * sampleDurationMs(node));
    }

    private long sampleFailure(Node node, int index) {
        long failedAtMs = nowMs;
        if (!node.hasFailedBuild() || node.isLikelyToLand()) {
            long startMs = node.paths().isEmpty()
                    ? getFundingTimeMs(node)
                    : node.paths().get(0).fundedAtMs();
            failedAtMs = Math.max(nowMs, startMs + sampleDurationMs(node));
        }
        detectedAtMs[index] = failedAtMs;
        return failedAtMs;
    }

    private long sampleDurationMs(Node node) {
        if (node.durationMs() != null) {
            return node.durationMs();
        }
        long elapsedMs =
                node.paths().isEmpty() ? 0 : nowMs - node.paths().get(0).fundedAtMs();
        return model.getDurations(node.spec().targets().size()).sampleValueMs(elapsedMs, random);
    }

    /** Returns the time by which all slots together have served the backlog. */
    private long getFundingTimeMs(Node node) {
        return nowMs + node.backlogCount() * model.durations.getMedianMs() / snapshot.slotCount();
    }
}
