package io.mergeq.worker.command;

import io.mergeq.core.ledger.BuildRequest;
import java.util.Map;
import java.util.Objects;

/** The variables that mergeq sets for a build command. */
final class BuildEnvironment {
    private BuildEnvironment() {}

    /** Returns the variables that describe the build of {@code request}, whose tree is that of {@code commit}. */
    static Map<String, String> createVariables(BuildRequest request, String commit, Workspace workspace) {
        return Map.of(
                "CI",
                "true",
                "MERGEQ_BUILD_ID",
                request.id().toString(),
                "MERGEQ_JOB",
                request.job() == null ? "" : request.job().name(),
                "MERGEQ_CHANGE_ID",
                request.changes().isEmpty() ? "" : request.head().id().value(),
                "MERGEQ_COMMIT",
                commit,
                "MERGEQ_MAINLINE_COMMIT",
                Objects.requireNonNull(request.mainlineCommit()),
                "MERGEQ_TARGETS_FILE",
                workspace.getTargetsFile().toString(),
                "MERGEQ_FAILED_TARGETS_FILE",
                workspace.getFailedTargetsFile().toString(),
                "MERGEQ_ERROR_LOCATIONS_FILE",
                workspace.getErrorLocationsFile().toString());
    }
}
