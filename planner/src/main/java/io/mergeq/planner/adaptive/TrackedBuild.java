package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A build, with the unresolved dependencies that its tree omits. */
final class TrackedBuild {
    private final Build build;
    private final Head head;
    private @Nullable List<Head> excluded;

    TrackedBuild(Build build, Head head) {
        this.build = build;
        this.head = head;
    }

    Build getBuild() {
        return build;
    }

    List<Head> getExcluded() {
        if (excluded == null) {
            excluded = new ArrayList<>();
            if (build.getKind() == BuildKind.PROBE
                    || !build.getSpec().assumesNotLanded().isEmpty()) {
                for (Head dependency : head.getDependencies()) {
                    if (!build.includesDependency(dependency.change)) {
                        excluded.add(dependency);
                    }
                }
            }
        } else {
            excluded.removeIf(dependency -> dependency.resolved);
        }
        return excluded;
    }

    /** Returns whether the build runs, or has or may yet give a result that could decide its head. */
    boolean isRelevant() {
        BuildRecord record = build.getRecord();
        if (record.state() == BuildState.CANCELLING) {
            return build.getKind() == BuildKind.PROBE || build.isEligibleForLanding();
        }
        return record.state() == BuildState.RUNNING
                || record.result() == BuildResult.FAILED
                || (record.result() == BuildResult.PASSED && build.isEligibleForLanding());
    }
}
