package io.mergeq.planner.attribution;

import io.mergeq.core.model.BuildId;
import java.util.Set;

/**
 * Consecutive builds in funding order, from a failure to a failure, among which far more failed than usual.
 *
 * @param passCount the builds in between that passed, or ran much longer than the failures
 * @param isOpen whether no later build has done so
 * @param lastAffectedBuild the end of the part in which a running build is certain enough to fail that it is best restarted
 */
record FailureInterval(
        FailureKind failureKind,
        BuildId firstBuild,
        BuildWindow.Sample lastFailure,
        int failureCount,
        int passCount,
        int failedCheckCount,
        Set<String> failedWorkers,
        long meanDurationMs,
        boolean isOpen,
        BuildId lastAffectedBuild) {
    /** The start of an outage is not exact, so a few passes may fall into it. */
    private static final int MIN_FAILURES_PER_PASS = 20;

    static boolean isTotal(int failureCount, int passCount) {
        return passCount * MIN_FAILURES_PER_PASS <= failureCount;
    }

    /** Returns whether every build failed, as opposed to only some. */
    boolean isTotal() {
        return isTotal(failureCount, passCount);
    }

    boolean containsBuild(BuildId build) {
        return !firstBuild.isAfter(build) && !build.isAfter(lastFailure.spec.id());
    }
}
