package io.mergeq.planner.prior;

import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import java.util.HashMap;
import java.util.Map;

/** Learns how long builds take, and how well one build of a change predicts the duration of its next. */
public final class DurationPrior {
    private final MovingAverage meanMs = new MovingAverage(0, 0, 500);
    private final MovingAverage repeatCovariance = new MovingAverage(0, 0, 500);
    private final MovingAverage firstVariance = new MovingAverage(0, 0, 500);

    /** The duration relative to the mean, by the logarithm of the target count. */
    private final Map<Integer, MovingAverage> ratiosBySize = new HashMap<>();

    private final SurvivalCurve passSurvival = new SurvivalCurve();
    private final SurvivalCurve failureSurvival = new SurvivalCurve();
    private final FailureTiming failureTiming = new FailureTiming();
    private double lowerBoundMs = 1;

    /** Returns the mean duration of a passed build or, before the first, a lower bound. It is at least 1. */
    public double getMeanMs() {
        return meanMs.getMean() > 0 ? meanMs.getMean() : lowerBoundMs;
    }

    /** Records that a build has run for {@code elapsedMs} without finishing. */
    public void learnLowerBound(double elapsedMs) {
        lowerBoundMs = Math.max(lowerBoundMs, elapsedMs);
    }

    public void learnOutcome(ChangeOutcome outcome) {
        double[] durationsMs = outcome.builds().stream()
                .filter(build -> build.result() == BuildResult.PASSED)
                .mapToDouble(DurationPrior::getDurationMs)
                .toArray();
        if (durationsMs.length > 0) {
            meanMs.addSample(durationsMs[0]);
            getSizeRatio(outcome.spec()).addSample(durationsMs[0] / getMeanMs());
            passSurvival.addSample(durationsMs[0] / getMeanMs());
        } else if (meanMs.getMean() > 0) {
            outcome.builds().stream()
                    .filter(build -> build.result() == BuildResult.FAILED && FailurePriors.isConclusive(build))
                    .findFirst()
                    .ifPresent(build -> failureSurvival.addSample(getDurationMs(build) / getMeanMs()));
        }
        learnFailureTiming(outcome);
        if (durationsMs.length > 1) {
            double firstDeviation = durationsMs[0] - meanMs.getMean();
            firstVariance.addSample(firstDeviation * firstDeviation);
            repeatCovariance.addSample(firstDeviation * (durationsMs[durationsMs.length - 1] - meanMs.getMean()));
        }
    }

    /** Returns the factor by which the odds of a defect fall when a build has run for {@code elapsedMs} without failing. */
    public double getSurvivalRatio(double elapsedMs) {
        double relativeElapsed = elapsedMs / getMeanMs();
        return Math.min(
                1,
                (failureSurvival.getShare(relativeElapsed) + 0.01) / (passSurvival.getShare(relativeElapsed) + 0.01));
    }

    /** Returns how many times likelier the duration of a failed build of {@code change} is for a flake than otherwise. */
    public double getFlakeRatio(PendingChange change, BuildRecord failure) {
        return failureTiming.getFlakeRatio(failure, change.getBuildRecords(), getMeanMs());
    }

    /** A failure whose assumptions held was a flake if its head landed, and a real failure if its head failed. */
    private void learnFailureTiming(ChangeOutcome outcome) {
        for (BuildRecord build : outcome.builds()) {
            if (build.result() == BuildResult.FAILED
                    && FailurePriors.isConclusive(build)
                    && !build.isContradicted()
                    && meanMs.getMean() > 0) {
                failureTiming.learnFailure(build, outcome.builds(), getMeanMs(), outcome.isLanded());
            }
        }
    }

    /** Returns the expected duration of the next build of {@code change}, if it passes. */
    public double predictDurationMs(PendingChange change, long nowMs) {
        double mean = getMeanMs() * getSizeRatio(change.getSpec()).getMean();
        // A failed or unfinished build gives only a lower bound.
        double observedMs = mean;
        for (Build build : change.getRunningBuilds()) {
            observedMs = Math.max(observedMs, (double) (nowMs - build.getSpec().fundedAtMs()));
        }
        for (Build build : change.getConclusiveBuilds()) {
            double durationMs = getDurationMs(build.getRecord());
            if (build.getRecord().result() == BuildResult.PASSED) {
                observedMs = durationMs;
                break;
            }
            observedMs = Math.max(observedMs, durationMs);
        }
        double correlation = firstVariance.getMean() > 0 ? repeatCovariance.getMean() / firstVariance.getMean() : 0.5;
        return mean + Math.max(0, Math.min(1, correlation)) * (observedMs - mean);
    }

    private MovingAverage getSizeRatio(ChangeSpec change) {
        int sizeClass = change.affectsAllTargets()
                ? 0
                : Integer.numberOfLeadingZeros(change.targets().size()) / 2;
        return ratiosBySize.computeIfAbsent(sizeClass, unused -> new MovingAverage(1, 3, 200));
    }

    private static double getDurationMs(BuildRecord build) {
        return (double) Math.max(1, build.getDurationMs());
    }
}
