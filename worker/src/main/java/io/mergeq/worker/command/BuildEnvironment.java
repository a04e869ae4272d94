package io.mergeq.worker.command;

import io.mergeq.core.ledger.BuildRequest;
import java.util.Map;

/** The variables that mergeq sets for a build command. */
final class BuildEnvironment {
    private BuildEnvironment() {}

    /** Returns the variables that describe the build of {@code request}. */
    static Map<String, String> createVariables(BuildRequest request, BuildCommits commits, Workspace workspace) {
        return Map.of(
                "CI",
                "true",
                "MERGEQ_BUILD_ID",
                request.id().toString(),
                "MERGEQ_JOB",
                request.job() == null ? "" : request.job().name(),
                "MERGEQ_CHANGE_ID",
                request.changes().isEmpty() || commits.isCheck()
                        ? ""
                        : request.head().id().value(),
                "MERGEQ_COMMIT",
                commits.tip(),
                "MERGEQ_MAINLINE_COMMIT",
                commits.base(),
                "MERGEQ_TARGETS_FILE",
                workspace.getTargetsFile().toString(),
                "MERGEQ_FAILED_TARGETS_FILE",
                workspace.getFailedTargetsFile().toString(),
                "MERGEQ_ERROR_LOCATIONS_FILE",
                workspace.getErrorLocationsFile().toString());
    }
}
