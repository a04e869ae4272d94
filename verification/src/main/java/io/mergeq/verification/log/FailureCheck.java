package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that each failed change has evidence against it, and fewer matching passes than it needs. */
final class FailureCheck implements PromiseCheck {
    /** The failures that git reports at submission, or once the dependencies are final. */
    private static final Set<String> GIT_REASONS =
            Set.of("merge_conflict", "empty_diff", "push_rejected", "invalid_target_graph", "invalid_job_file");

    private final LogState state;

    /** Null for a replay, whose log omits the builds of other clients, which may be the evidence. */
    private final @Nullable ConfirmationCheck confirmations;

    FailureCheck(LogState state, boolean hasAllBuilds) {
        this.state = state;
        this.confirmations = hasAllBuilds ? new ConfirmationCheck(state) : null;
    }

    @Override
    public Promise getPromise() {
        return new Promise("failures", "A change fails only on its own matching build or with its stack parent");
    }

    @Override
    public void onEvent(LogEvent event) {
        if (confirmations != null) {
            confirmations.observeEvent(event);
        }
    }

    @Override
    public void onBuildFinished(LoggedBuild build, BuildResult result, List<String> failedTargets) {
        if (confirmations != null && result == BuildResult.PASSED) {
            confirmations.observePass(build);
        }
    }

    @Override
    public void onChangeFailed(LoggedChange change, String reason) {
        if (change.parent != null && change.parent.isFinalWithoutLanding()) {
            return;
        }
        if (GIT_REASONS.contains(reason)) {
            requireTrue(
                    change.fundedBuildCount == 0
                            || (reason.equals("empty_diff") && change.wasContained)
                            || (reason.equals("merge_conflict") && endsRewriteConflict(change))
                            || state.findPendingDependencies(change).isEmpty(),
                    "change %s fails with %s before its dependencies are final",
                    change,
                    reason);
            return;
        }
        if (reason.equals("builds_lost")) {
            requireTrue(
                    getBuilds(change, BuildResult.LOST)
                                    .filter(LoggedBuild::matchesOutcomes)
                                    .count()
                            > 1,
                    "change %s fails without repeatedly lost builds",
                    change);
        } else {
            requireTrue(
                    getBuilds(change, BuildResult.FAILED).anyMatch(FailureCheck::isMatchingFailure),
                    "change %s fails without a failed build whose assumptions hold",
                    change);
        }
        requireTrue(
                getBuilds(change, BuildResult.PASSED)
                                .filter(build ->
                                        build.kind != BuildKind.PROBE && !build.reordered && build.matchesOutcomes())
                                .count()
                        < change.requiredPassCount,
                "change %s fails despite a passed build whose assumptions hold",
                change);
        if (confirmations != null) {
            confirmations.checkVerdict(change, reason.equals("builds_lost") ? BuildResult.LOST : BuildResult.FAILED);
        }
    }

    /** A change that no longer merges after a force-push is released and failed in one transition. */
    private boolean endsRewriteConflict(LoggedChange change) {
        return change.rewriteConflictEndedAtS != null && change.rewriteConflictEndedAtS == state.nowS;
    }

    private static boolean isMatchingFailure(LoggedBuild build) {
        return build.matchesOutcomes()
                || build.failedTargets.stream()
                        .anyMatch(target -> build.head.targets.contains(target) && build.matchesOutcomesOn(target));
    }

    private static Stream<LoggedBuild> getBuilds(LoggedChange change, BuildResult result) {
        return change.finishedBuilds.stream().filter(build -> build.result == result);
    }
}
