package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * One row of a list of changes. Its size does not depend on the number of targets, dependencies or builds.
 *
 * @param holdReason absent unless the change is held
 * @param sequence the index in acceptance order
 * @param dependencyCount the number of unresolved dependencies
 */
public record ChangeSummary(
        String id,
        ChangeState state,
        @Nullable Hold holdReason,
        long sequence,
        boolean urgent,
        String author,
        String title,
        long acceptedAtMs,
        @Nullable Long resolvedAtMs,
        int targetCount,
        int dependencyCount,
        int runningBuildCount) {}
