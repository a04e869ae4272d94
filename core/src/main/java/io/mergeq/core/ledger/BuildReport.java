package io.mergeq.core.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker reports when a build has stopped.
 *
 * @param failedTargets the targets that a failed build names: none, one or several
 * @param message a short explanation for users, or empty
 */
public record BuildReport(
        BuildResult result,
        List<String> failedTargets,
        String message,
        @Nullable MergeFailure mergeFailure) {
    public BuildReport {
        failedTargets = List.copyOf(failedTargets);
    }

    public BuildReport(BuildResult result, List<String> failedTargets, String message) {
        this(result, failedTargets, message, null);
    }

    public static BuildReport of(BuildResult result) {
        return new BuildReport(result, List.of(), "");
    }
}
