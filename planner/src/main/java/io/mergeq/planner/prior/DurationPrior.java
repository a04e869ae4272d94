package io.mergeq.planner.prior;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.TargetPass;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Learns how long builds take, and how well one build of a change predicts the duration of its next. */
public final class DurationPrior {
    private final MovingAverage meanMs = new MovingAverage(0, 0, 500);
    private final MovingAverage repeatCovariance = new MovingAverage(0, 0, 500);
    private final MovingAverage firstVariance = new MovingAverage(0, 0, 500);

    /** The duration relative to the mean, by the logarithm of the target count. */
    private final Map<Integer, MovingAverage> ratiosBySize = new HashMap<>();

    // The moments of a regression through the origin, of the share of a build's duration that it saves on the share of
    // reused targets.
    private final MovingAverage savingCovariance = new MovingAverage(0, 2, 200);
    private final MovingAverage reuseVariance = new MovingAverage(0.25, 2, 200);

    private final SurvivalCurve passSurvival = new SurvivalCurve();
    private final SurvivalCurve failureSurvival = new SurvivalCurve();
    private final FailureTiming failureTiming = new FailureTiming();
    private double lowerBoundMs = 1;

    /** Returns the mean duration of a passed build or, before the first, a lower bound. It is at least 1. */
    public double getMeanMs() {
        return isMeanKnown() ? meanMs.getMean() : lowerBoundMs;
    }

    /** Returns false while {@link #getMeanMs} is only a lower bound. */
    public boolean isMeanKnown() {
        return meanMs.getMean() > 0;
    }

    public boolean hasSamples() {
        return meanMs.getMean() > 0;
    }

    /** Records that a build has run for {@code elapsedMs} without finishing. */
    public void learnLowerBound(double elapsedMs) {
        lowerBoundMs = Math.max(lowerBoundMs, elapsedMs);
    }

    public void learnOutcome(ChangeOutcome outcome) {
        List<BuildRecord> fullBuilds = selectFullBuilds(outcome.builds());
        double[] durationsMs = fullBuilds.stream()
                .filter(build -> build.result() == BuildResult.PASSED)
                .mapToDouble(DurationPrior::getDurationMs)
                .toArray();
        if (durationsMs.length > 0) {
            meanMs.addSample(durationsMs[0]);
            getSizeRatio(outcome.spec()).addSample(durationsMs[0] / getMeanMs());
            passSurvival.addSample(durationsMs[0] / getMeanMs());
        } else if (isMeanKnown()
                && outcome.builds().stream().noneMatch(build -> build.result() == BuildResult.PASSED)) {
            fullBuilds.stream()
                    .filter(build -> build.result() == BuildResult.FAILED && FailurePriors.isConclusive(build))
                    .findFirst()
                    .ifPresent(build ->
                            failureSurvival.addSample((double) build.getFailureDelayMs(test -> true) / getMeanMs()));
        }
        learnFailureTiming(fullBuilds, outcome.isLanded());
        if (isMeanKnown()) {
            learnSavings(
                    outcome,
                    durationsMs.length > 0
                            ? durationsMs[0]
                            : getMeanMs() * getSizeRatio(outcome.spec()).getMean());
        }
        if (durationsMs.length > 1) {
            double firstDeviation = durationsMs[0] - meanMs.getMean();
            firstVariance.addSample(firstDeviation * firstDeviation);
            repeatCovariance.addSample(firstDeviation * (durationsMs[durationsMs.length - 1] - meanMs.getMean()));
        }
    }

    /** Returns the expected duration of a build that skips {@code reusedShare} of its targets, relative to one that skips none. */
    public double predictDurationRatio(double reusedShare) {
        return 1 - reusedShare * Math.max(0, Math.min(1, savingCovariance.getMean() / reuseVariance.getMean()));
    }

    /** Returns the share of the targets of {@code change} that {@code passes} let its build skip. The slowest job decides the duration. */
    public static double computeReusedShare(ChangeSpec change, List<TargetPass> passes, int jobCount) {
        Map<Optional<String>, Integer> countsByJob = new HashMap<>();
        passes.forEach(pass -> countsByJob.merge(
                Optional.ofNullable(pass.job()), pass.targets().size(), Integer::sum));
        return countsByJob.size() < Math.max(1, jobCount)
                ? 0
                : (double) Collections.min(countsByJob.values())
                        / change.targets().size();
    }

    /** Returns the factor by which the odds of a defect fall when a build has run for {@code elapsedMs} without failing. */
    public double getSurvivalRatio(double elapsedMs) {
        double relativeElapsed = elapsedMs / getMeanMs();
        return Math.min(
                1,
                (failureSurvival.getShare(relativeElapsed) + 0.01) / (passSurvival.getShare(relativeElapsed) + 0.01));
    }

    /** Returns how many times likelier a failure after {@code delayMs} in a build of {@code change} is for a flake than otherwise. */
    public double getFlakeRatio(PendingChange change, BuildRecord failure, long delayMs) {
        return failure.spec().skipsTargets() && !FailureTiming.hasRunToItsEnd(failure)
                ? 1
                : failureTiming.getFlakeRatio(
                        failure, delayMs, selectFullBuilds(change.getBuildRecords()), getMeanMs());
    }

    /** A failure whose assumptions held was a flake if its head landed, and a real failure if its head failed. */
    private void learnFailureTiming(List<BuildRecord> builds, boolean isLanded) {
        for (BuildRecord build : builds) {
            if (build.result() == BuildResult.FAILED
                    && FailurePriors.isConclusive(build)
                    && !build.isContradicted()
                    && isMeanKnown()) {
                failureTiming.learnFailure(build, builds, getMeanMs(), isLanded);
            }
        }
    }

    private void learnSavings(ChangeOutcome outcome, double fullDurationMs) {
        for (BuildRecord build : outcome.builds()) {
            double share = build.result() == BuildResult.PASSED && build.spec().skipsTargets()
                    ? computeReusedShare(
                            outcome.spec(),
                            build.spec().reusedPasses(),
                            build.jobs().size())
                    : 0;
            if (share > 0) {
                savingCovariance.addSample(share * (1 - getDurationMs(build) / fullDurationMs));
                reuseVariance.addSample(share * share);
            }
        }
    }

    private static List<BuildRecord> selectFullBuilds(List<BuildRecord> builds) {
        return builds.stream().filter(build -> !build.spec().skipsTargets()).toList();
    }

    /** Returns the expected duration of the next build of {@code change}, if it passes and skips no target. */
    public double predictDurationMs(PendingChange change, long nowMs) {
        double mean = getMeanMs() * getSizeRatio(change.getSpec()).getMean();
        // A failed or unfinished build gives only a lower bound.
        double observedMs = mean;
        for (Build build : change.getRunningBuilds()) {
            observedMs = Math.max(observedMs, (double) (nowMs - build.getSpec().fundedAtMs()));
        }
        for (Build build : change.getConclusiveBuilds()) {
            double durationMs = getDurationMs(build.getRecord());
            if (build.getRecord().result() == BuildResult.PASSED
                    && !build.getSpec().skipsTargets()) {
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
