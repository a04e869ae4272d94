package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.worker.simulated.SimulatedBuild;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks each build's result and duration, and each landing, against the workload's ground truth. */
final class BuildModelCheck implements PromiseCheck {
    private final LogState state;
    private final GroundTruth truth;
    private final RunConditions conditions;

    /** The ids of the members of each passed group, which land together. */
    private final Map<String, List<String>> membersByGroup = new HashMap<>();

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
        if (build.isGroup && result == BuildResult.PASSED) {
            membersByGroup.put(
                    build.id, build.members.stream().map(member -> member.id).toList());
        }
        if (state.isPartialGroup(build)) {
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
        List<String> memberIds = membersByGroup.getOrDefault(buildId, List.of());
        requireTrue(
                truth.getChange(change.id).simulation().defects().stream()
                        .noneMatch(defect -> defect.probability() == null
                                && defect.isActiveIn(id -> state.isLanded(id) || memberIds.contains(id))),
                "a defect of change %s reaches the mainline",
                change);
    }
}
