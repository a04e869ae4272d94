package io.mergeq.worker.command;

import io.mergeq.core.model.BuildRequest;
import java.util.Map;
import java.util.stream.Collectors;

/** The variables that mergeq sets for a build command. */
final class BuildEnvironment {
    private BuildEnvironment() {}

    /** Returns the variables that describe the build of {@code request}. */
    static Map<String, String> createVariables(BuildRequest request, BuildCommits commits, Workspace workspace) {
        return Map.ofEntries(
                Map.entry("CI", "true"),
                Map.entry("MERGEQ_BUILD_ID", request.id().toString()),
                Map.entry(
                        "MERGEQ_JOB", request.job() == null ? "" : request.job().name()),
                Map.entry(
                        "MERGEQ_CHANGE_ID",
                        request.changes().isEmpty() || commits.isCheck()
                                ? ""
                                : request.head().id().value()),
                Map.entry(
                        "MERGEQ_CHANGE_IDS",
                        commits.isCheck()
                                ? ""
                                : request.listMembers().stream()
                                        .map(member -> member.id().value())
                                        .collect(Collectors.joining(" "))),
                Map.entry("MERGEQ_COMMIT", commits.tip()),
                Map.entry("MERGEQ_MAINLINE_COMMIT", commits.base()),
                Map.entry("MERGEQ_TARGETS_FILE", workspace.getTargetsFile().toString()),
                Map.entry(
                        "MERGEQ_QUARANTINED_TESTS_FILE",
                        workspace.getQuarantinedTestsFile().toString()),
                Map.entry(
                        "MERGEQ_QUARANTINED_TARGETS_FILE",
                        workspace.getQuarantinedTargetsFile().toString()),
                Map.entry(
                        "MERGEQ_FAILED_TARGETS_FILE",
                        workspace.getFailedTargetsFile().toString()),
                Map.entry(
                        "MERGEQ_ERROR_LOCATIONS_FILE",
                        workspace.getErrorLocationsFile().toString()),
                Map.entry(
                        "MERGEQ_TEST_REPORTS_DIRECTORY",
                        workspace.getReportDirectory().toString()));
    }
}
