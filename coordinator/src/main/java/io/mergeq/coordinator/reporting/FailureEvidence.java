package io.mergeq.coordinator.reporting;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A failed build that holds a change.
 *
 * @param isMainlineRuledOut whether a later build of the mainline alone has passed on the targets of some such build
 */
record FailureEvidence(String description, boolean isMainlineRuledOut) {
    /** Prefers the latest own build of {@code change} among {@code failedBuilds}. */
    static @Nullable FailureEvidence findEvidence(QueueView queue, PendingChange change, List<Build> failedBuilds) {
        Build evidence = null;
        boolean isRuledOut = false;
        for (Build build : failedBuilds) {
            if (build.getHead() == change || (evidence == null && build.includesDependency(change))) {
                evidence = build;
                isRuledOut =
                        isRuledOut || isCovered(build, queue.getAttribution().getPassedChecks());
            }
        }
        if (evidence == null) {
            return null;
        }
        return new FailureEvidence(
                "build " + evidence.getId()
                        + (evidence.getHead() == change ? "" : " of " + evidence.getHead() + ", which includes it,")
                        + " failed" + describeCause(evidence.getRecord()),
                isRuledOut);
    }

    private static String describeCause(BuildRecord build) {
        if (build.isMergeFailure()) {
            return ": " + Objects.requireNonNull(build.completion()).report().message();
        }
        return build.failedTargets().isEmpty()
                ? ""
                : " on " + build.failedTargets().get(0);
    }

    /** Returns whether a running build of the mainline alone covers a failed build of {@code change}. */
    static boolean isAwaitingCheck(QueueView queue, PendingChange change) {
        return change.getConclusiveBuilds().stream()
                .filter(BuildFailure::hasFailedCommand)
                .anyMatch(build -> isCovered(build, queue.getAttribution().getRunningChecks()));
    }

    private static boolean isCovered(Build failedBuild, Collection<AttributionCheck> checks) {
        return failedBuild.getRecord().isMergeFailure()
                || checks.stream().anyMatch(BuildFailure.of(failedBuild)::isCoveredBy);
    }
}
