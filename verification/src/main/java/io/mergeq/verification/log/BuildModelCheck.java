package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.worker.simulated.SimulatedBuild;
import java.util.List;
import java.util.Objects;

/** Checks each build's result and duration, and each landing, against the workload's ground truth. */
final class BuildModelCheck implements PromiseCheck {
    private final LogState state;
    private final GroundTruth truth;
    private final RunConditions conditions;

    BuildModelCheck(LogState state, GroundTruth truth, RunConditions conditions) {
        this.state = state;
        this.truth = truth;
        this.conditions = conditions;
    }

    @Override
    public Promise getPromise() {
        return Promise.BUILD_MODEL;
    }

    @Override
    public void onBuildFinished(LoggedBuild build, BuildResult result, List<String> failedTargets) {
        if (result == BuildResult.LOST) {
            requireTrue(conditions.isCluster(), "build %s is lost in a simulation without faults", build);
            return;
        }
        SimulatedBuild expected = Objects.requireNonNull(build.expected);
        double expectedEndS = build.fundedAtS + expected.duration().toNanos() / 1e9;
        if (result == BuildResult.CANCELLED) {
            // On a cluster, a build that has not reached its worker stops without the delay.
            double delayS = conditions.isCluster() ? 0 : expected.cancelDelay().toNanos() / 1e9;
            expectedEndS = Math.min(expectedEndS, Objects.requireNonNull(build.cancelRequestedAtS) + delayS);
        } else {
            requireTrue(
                    conditions.isCluster() || build.cancelRequestedAtS == null,
                    "the cancelled build %s has a result",
                    build);
            BuildReport report = expected.report();
            requireTrue(
                    result == report.result() && failedTargets.equals(report.failedTargets()),
                    "build %s is %s %s, expected %s %s",
                    build,
                    result,
                    failedTargets,
                    report.result(),
                    report.failedTargets());
        }
        requireTrue(
                !conditions.isEarly(state.nowS, expectedEndS) && !conditions.isLate(state.nowS, expectedEndS),
                "the slot of build %s is not released when the build stops at %.3f s",
                build,
                expectedEndS);
    }

    @Override
    public void onChangeLanded(LoggedChange change, String buildId) {
        requireTrue(
                truth.getChange(change.id).simulation().defects().stream()
                        .noneMatch(defect -> defect.probability() == null && defect.isActiveIn(state::isLanded)),
                "a defect of change %s reaches the mainline",
                change);
    }
}
