package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.BuildRecord;
import io.mergeq.core.BuildResult;
import io.mergeq.core.BuildState;
import java.util.ArrayList;
import java.util.List;

/** A build, with the unresolved dependencies that its tree omits. */
record TrackedBuild(Build build, List<Head> excluded) {
    static TrackedBuild of(Build build, Head head) {
        List<Head> excluded = new ArrayList<>();
        for (Head dependency : head.dependencies) {
            if (!build.includesDependency(dependency.change)) {
                excluded.add(dependency);
            }
        }
        return new TrackedBuild(build, excluded);
    }

    /** Returns whether the build runs, or has a result that could still decide its head. */
    boolean isRelevant() {
        BuildRecord record = build.getRecord();
        return record.state() == BuildState.RUNNING
                || record.result() == BuildResult.FAILED
                || ((record.result() == BuildResult.PASSED || record.state() == BuildState.CANCELLING)
                        && build.isEligibleForLanding());
    }
}
