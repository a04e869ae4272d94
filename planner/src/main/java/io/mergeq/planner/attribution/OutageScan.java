package io.mergeq.planner.attribution;

import io.mergeq.core.model.BuildId;
import io.mergeq.planner.verdict.Failures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the outages of one kind of failure among the builds of a {@link BuildWindow}. It reads them in funding order, not in the order
 * of their results, so it also finds an outage that ended before its first build failed.
 *
 * <p>It is a cumulative sum test. An independent failure adds the logarithm of the ratio of its probability in an outage to its
 * usual probability, and a pass subtracts likewise. A running build counts as a pass once it has outlived the failures.
 */
final class OutageScan {
    /** The score, in natural logarithms, at which a run of failures is an outage. */
    private static final double THRESHOLD = 20;

    /** The share of failing builds that the test is tuned for. It finds any greater share sooner. */
    private static final double OUTAGE_FAILURE_RATE = 0.3;

    private static final double MIN_FAILURE_RATE = 0.005;
    private static final double RARE_FAILURE_RATE = 0.015;
    private static final double PASS_SCORE = Math.log(1 - OUTAGE_FAILURE_RATE);

    /** Among the newest builds only failures have finished. This offsets the score that their usual number adds. */
    private static final double RUNNING_SCORE = -0.1;

    /** Further failed checks add nothing, because one broken target fails them all. */
    private static final int MAX_SCORED_CHECKS = 2;

    /** An outage that fails only some builds continues through a drop of its score by this much. */
    private static final double PARTIAL_TOLERANCE = THRESHOLD / 4;

    private static final int PASSES_AFTER_TOTAL_OUTAGE = 2;

    /** Once nearly all of this many first builds have finished, it is known that the outage spares none. */
    private static final int PREFIX_LENGTH = 20;

    private static final int MAX_RUNNING_IN_PREFIX = 2;

    private final FailureKind failureKind;
    private final double failureRate;
    private final boolean needsFailedCheck;
    private final long minSurvivalMs;
    private final long nowMs;
    private final List<FailureInterval> intervals = new ArrayList<>();
    private long nextSurvivalAtMs = Long.MAX_VALUE;

    OutageScan(FailureKind failureKind, double failureRate, boolean needsFailedCheck, long minSurvivalMs, long nowMs) {
        this.failureKind = failureKind;
        this.failureRate = Math.min(OUTAGE_FAILURE_RATE, Math.max(MIN_FAILURE_RATE, failureRate));
        this.needsFailedCheck = needsFailedCheck;
        this.minSurvivalMs = minSurvivalMs;
        this.nowMs = nowMs;
    }

    List<FailureInterval> findIntervals(Collection<BuildWindow.Sample> samples) {
        Run run = null;
        for (BuildWindow.Sample sample : samples) {
            if (sample.failureKind == failureKind) {
                run = run == null ? new Run(sample) : run;
                run.addFailure(sample);
            } else if (run != null && sample.failureKind == null && !run.addOtherBuild(sample)) {
                run.finish();
                run = null;
            }
        }
        if (run != null) {
            run.finish();
        }
        return intervals;
    }

    /** Returns when a running build will next count as a pass in one of the intervals, or {@link Long#MAX_VALUE}. */
    long getNextSurvivalAtMs() {
        return nextSurvivalAtMs;
    }

    /** The builds from a failure until the score is back at 0. */
    private final class Run {
        private final BuildId firstBuild;
        private final Set<String> failedWorkers = new HashSet<>();
        private BuildWindow.Sample lastFailure;
        private BuildId lastAffectedBuild = BuildId.UNKNOWN;
        private double score;
        private double peakScore;
        private int buildCount;
        private int runningCountInPrefix;
        private int failureCount;
        private int failedCheckCount;

        /** The targets that every failed check has named. */
        private final Set<String> commonCheckTargets = new HashSet<>();

        /** The fewest targets that a failed check has named. */
        private int minCheckTargetCount = Integer.MAX_VALUE;

        private long totalDurationMs;
        private int passCount;

        /** The passes after {@link #lastFailure}. */
        private int trailingPassCount;

        Run(BuildWindow.Sample firstFailure) {
            this.firstBuild = firstFailure.spec.id();
            this.lastFailure = firstFailure;
        }

        void addFailure(BuildWindow.Sample failure) {
            buildCount++;
            failureCount++;
            totalDurationMs += failure.finishedAtMs - failure.spec.fundedAtMs();
            if (failure.isCheck()) {
                retainCommonTargets(failure);
            }
            if (failure.isCheck() && ++failedCheckCount <= MAX_SCORED_CHECKS) {
                score += Math.log(OUTAGE_FAILURE_RATE / MIN_FAILURE_RATE);
            } else if (failure.isIndependent) {
                score += Math.log(OUTAGE_FAILURE_RATE / failureRate);
            }
            score = Math.min(score, THRESHOLD);
            if (peakScore < THRESHOLD || score >= THRESHOLD - (isTotal() ? 0 : PARTIAL_TOLERANCE)) {
                peakScore = Math.max(peakScore, score);
                lastFailure = failure;
                failedWorkers.add(failure.spec.workerName());
                passCount += trailingPassCount;
                trailingPassCount = 0;
                // A defect's failure after the end of the outage must not condemn the builds before it.
                if (failure.isCheck() || failureRate <= RARE_FAILURE_RATE) {
                    lastAffectedBuild = failure.spec.id();
                }
            }
        }

        /** Adds a passed or running build, and returns whether the run continues. */
        boolean addOtherBuild(BuildWindow.Sample sample) {
            buildCount++;
            long survivalAtMs = sample.spec.fundedAtMs()
                    + Math.max(minSurvivalMs, Failures.MAX_DURATION_RATIO * totalDurationMs / failureCount);
            if (sample.isRunning && nowMs < survivalAtMs) {
                runningCountInPrefix += buildCount <= PREFIX_LENGTH ? 1 : 0;
                if (peakScore < THRESHOLD) {
                    score = Math.max(0, score + RUNNING_SCORE);
                } else if (trailingPassCount == 0) {
                    nextSurvivalAtMs = Math.min(nextSurvivalAtMs, survivalAtMs);
                }
                return true;
            }
            score += PASS_SCORE;
            trailingPassCount++;
            return score > 0
                    && !(peakScore >= THRESHOLD && isTotal() && trailingPassCount >= PASSES_AFTER_TOTAL_OUTAGE);
        }

        void finish() {
            if (peakScore < THRESHOLD || (needsFailedCheck && failedCheckCount == 0) || isBrokenTarget()) {
                return;
            }
            boolean isOpen = trailingPassCount == 0;
            boolean isPrefixFinished = buildCount >= PREFIX_LENGTH && runningCountInPrefix <= MAX_RUNNING_IN_PREFIX;
            BuildId affectedBuild = isOpen ? lastAffectedBuild : lastFailure.spec.id();
            intervals.add(new FailureInterval(
                    failureKind,
                    firstBuild,
                    lastFailure,
                    failureCount,
                    passCount,
                    failedCheckCount,
                    failedWorkers,
                    totalDurationMs / failureCount,
                    isOpen,
                    isTotal() && isPrefixFinished ? affectedBuild : BuildId.UNKNOWN));
        }

        private void retainCommonTargets(BuildWindow.Sample failedCheck) {
            minCheckTargetCount = Math.min(minCheckTargetCount, failedCheck.targets.size());
            if (failedCheckCount == 0) {
                commonCheckTargets.addAll(failedCheck.targets);
            } else {
                commonCheckTargets.retainAll(Set.copyOf(failedCheck.targets));
            }
        }

        /**
         * Returns whether the failed targets of one check have failed in all others, as broken targets do. The checks then say nothing
         * about the failures on other targets, which probes of several unverified changes have at any time.
         */
        private boolean isBrokenTarget() {
            return failureKind == FailureKind.NAMED_TARGET && commonCheckTargets.size() == minCheckTargetCount;
        }

        private boolean isTotal() {
            return FailureInterval.isTotal(failureCount, passCount);
        }
    }
}
