package io.mergeq.planner.verdict;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.TargetSet;
import java.util.List;

/** Finds the runs and the flakes of tests in the builds of a final change. */
public final class Flakes {
    private Flakes() {}

    /** Returns the builds that have a result or a failed test. Each member retains a group, so only that of its head counts. */
    public static List<BuildRecord> listTestedBuilds(ChangeOutcome outcome) {
        return outcome.builds().stream()
                .filter(build -> build.spec().head().equals(outcome.spec().id()) && !build.isMergeFailure())
                .filter(build -> build.result() == BuildResult.PASSED
                        || build.result() == BuildResult.FAILED
                        || !build.listFailedTests().isEmpty())
                .toList();
    }

    /** Returns the targets of the change that {@code build} did not skip, sorted. */
    public static List<String> listExecutedTargets(BuildRecord build, ChangeOutcome outcome) {
        return build.spec().skipsTargets()
                ? TargetSet.computeDifference(
                        outcome.spec().targets(), build.spec().listReusedTargets())
                : outcome.spec().targets();
    }

    /** Returns whether {@code build} had the same changes on {@code target} as the build that landed the change. */
    public static boolean hasLandedTree(BuildRecord build, String target, ChangeOutcome outcome) {
        return outcome.isLanded()
                && build.cancelReason() != CancelReason.INVALIDATED
                && !(outcome.spec().listsTarget(target) ? build.isContradictedOn(target) : build.isContradicted());
    }
}
