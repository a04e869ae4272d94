package io.mergeq.planner.attribution;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.FlakeRule;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells a broken target from a flaky one. It estimates how often each target fails on a sound tree, from checks and from the builds of
 * landed changes, and requires a series of failed checks that is improbable at that rate. See journal/flaky-or-broken.md.
 */
final class FlakeHistory implements Monitor {
    /** The accepted probability that a series of flakes counts as a breakage. */
    private static final double MAX_ERROR_PROBABILITY = 1e-5;

    // A target without a history needs seven failed checks.
    private static final double PRIOR_FLAKE_COUNT = 0.5;
    private static final double PRIOR_BUILD_COUNT = 3;

    private static final int MAX_REQUIRED_CHECKS = 12;

    /** A target that needs at most this many checks flakes so seldom that the failures of changes can replace the later ones. */
    private static final int MAX_STABLE_CHECKS = 4;

    /** Older results are forgotten at this rate, so that a test which becomes flaky is noticed. */
    private static final int WINDOW_BUILD_COUNT = 50;

    /** A series of failures of flaky tests opens a fault once it is at most this probable. A fault stops the reuse of passes. */
    private static final double MAX_FAULT_ERROR_PROBABILITY = 0.05;

    private static final int MAX_TARGET_COUNT = 100_000;

    private static final class TargetHistory {
        private double buildCount;
        private double flakeCount;

        // The current series of failed checks.
        private int failedCheckCount;
        private BuildId firstFailedCheck = BuildId.UNKNOWN;

        /** The lowest flake rate of the tests that have failed in the series, or 0 if it has another failure. */
        private double seriesTestRate;

        void addResult(boolean isFlake) {
            double retainedShare = buildCount < WINDOW_BUILD_COUNT ? 1 : 1 - 1.0 / WINDOW_BUILD_COUNT;
            buildCount = retainedShare * buildCount + 1;
            flakeCount = retainedShare * flakeCount + (isFlake ? 1 : 0);
        }

        int computeRequiredChecks() {
            double flakeRate =
                    Math.max(seriesTestRate, (flakeCount + PRIOR_FLAKE_COUNT) / (buildCount + PRIOR_BUILD_COUNT));
            return (int)
                    Math.min(MAX_REQUIRED_CHECKS, Math.ceil(Math.log(MAX_ERROR_PROBABILITY) / Math.log(flakeRate)));
        }
    }

    private final QueueView queue;
    private final FlakeRule testFlakes;

    /** In the order of access. */
    private final Map<String, TargetHistory> histories = new LinkedHashMap<>(16, 0.75f, true);

    FlakeHistory(QueueView queue, FlakeRule testFlakes) {
        this.testFlakes = testFlakes;
        this.queue = queue;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (!build.isCheck()
                || queue.getAttribution()
                        .getQuarantines()
                        .containsKey(build.getSpec().getWorkerKey())) {
            return;
        }
        if (failure != null) {
            double testRate = testFlakes.estimateFlakeRate(build.getRecord());
            failure.getTargets().stream().map(this::getHistory).forEach(history -> {
                if (history.failedCheckCount++ == 0) {
                    history.firstFailedCheck = build.getId();
                    history.seriesTestRate = testRate;
                }
                history.seriesTestRate = Math.min(history.seriesTestRate, testRate);
                // A timeout is seldom a flake, and each repetition takes a whole timeout.
                history.failedCheckCount += build.getRecord().isTimeout() ? MAX_REQUIRED_CHECKS : 0;
            });
        } else if (build.getRecord().result() == BuildResult.PASSED) {
            build.getTargets().forEach(target -> recordPassedCheck(getHistory(target), build.getId()));
        }
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeResolved resolved
                && resolved.outcome().isLanded()) {
            recordLanding(resolved.outcome());
        }
    }

    /**
     * Returns how many more checks must fail before flakes cannot explain the failures of {@code targets}.
     *
     * @param isNamed whether each of {@code targets} has failed, and not only one of them
     */
    int countMissingChecks(List<String> targets, boolean isNamed) {
        List<TargetHistory> selected = targets.stream().map(this::getHistory).toList();
        int missingCount = isNamed
                ? selected.stream()
                        .mapToInt(history -> history.computeRequiredChecks() - history.failedCheckCount)
                        .min()
                        .orElse(0)
                : selected.stream()
                                .mapToInt(TargetHistory::computeRequiredChecks)
                                .max()
                                .orElse(0)
                        - countFailedChecks(targets);
        return Math.max(0, missingCount);
    }

    /** Returns the length of the longest current series of failed checks on one of {@code targets}. */
    int countFailedChecks(List<String> targets) {
        return targets.stream()
                .mapToInt(target -> getHistory(target).failedCheckCount)
                .max()
                .orElse(0);
    }

    /** Returns whether flaky tests plausibly explain the current series of failed checks on each of {@code targets}. */
    boolean isExplainedByFlakyTests(List<String> targets) {
        return targets.stream()
                .map(this::getHistory)
                .allMatch(history -> history.failedCheckCount > 0
                        && Math.pow(history.seriesTestRate, history.failedCheckCount) > MAX_FAULT_ERROR_PROBABILITY);
    }

    boolean isStable(String target) {
        return getHistory(target).computeRequiredChecks() <= MAX_STABLE_CHECKS;
    }

    /** A check that was funded before the series began may have preceded the breakage. */
    private static void recordPassedCheck(TargetHistory history, BuildId check) {
        if (check.isAfter(history.firstFailedCheck)) {
            int flakeCount = history.failedCheckCount < history.computeRequiredChecks() ? history.failedCheckCount : 0;
            for (int index = 0; index < flakeCount; index++) {
                history.addResult(/* isFlake= */ true);
            }
            history.failedCheckCount = 0;
            history.seriesTestRate = 0;
        }
        history.addResult(/* isFlake= */ false);
    }

    /** The builds whose assumptions held, and that no fault explains, tested the tree that has landed. */
    private void recordLanding(ChangeOutcome outcome) {
        for (BuildRecord build : outcome.builds()) {
            BuildResult result = build.result();
            if (result == null || !result.isConclusive() || build.isContradicted() || build.cancelReason() != null) {
                continue;
            }
            // A build may name only a target that the change does not list, such as a dependency.
            boolean namesOwnTarget = build.failedTargets().stream().anyMatch(outcome.spec()::listsTarget);
            for (String target : TargetSet.computeDifference(
                    outcome.spec().targets(), build.spec().listReusedTargets())) {
                getHistory(target)
                        .addResult(result == BuildResult.FAILED
                                && (!namesOwnTarget || build.failedTargets().contains(target)));
            }
        }
    }

    private TargetHistory getHistory(String target) {
        TargetHistory history = histories.computeIfAbsent(target, unused -> new TargetHistory());
        if (histories.size() > MAX_TARGET_COUNT) {
            histories.remove(histories.keySet().iterator().next());
        }
        return history;
    }
}
