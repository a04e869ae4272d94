package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * One row of a list of changes. Its size does not depend on the number of targets, dependencies or builds.
 *
 * @param queue absent from releases up to 0.5
 * @param held present, and true, while the change is held
 * @param holdReason absent unless the change is held for a reason that release 0.5 knows
 * @param sequence the index in acceptance order
 * @param priority absent unless it is low and the change is pending
 * @param dependencyCount the number of unresolved dependencies
 * @param qualifiedAtMs when its latency started, if it waited for its target analysis or is a pull request; otherwise {@code acceptedAtMs} applies
 */
public record ChangeSummary(
        String id,
        @Nullable String queue,
        ChangeState state,
        @Nullable Boolean held,
        @Nullable Hold holdReason,
        long sequence,
        boolean urgent,
        @Nullable ChangePriority priority,
        String author,
        String title,
        long acceptedAtMs,
        @Nullable Long qualifiedAtMs,
        @Nullable Long resolvedAtMs,
        int targetCount,
        int dependencyCount,
        int runningBuildCount) {
    /** Returns the time from which its latency counts. */
    public long computeStartMs() {
        return qualifiedAtMs == null ? acceptedAtMs : qualifiedAtMs;
    }
}
