package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A check whose command failed or hit an infrastructure error.
 *
 * @param namedTargets the checked targets that its result names as failed, sorted and distinct
 * @param mainlineCommit null without a repository
 * @param isFullBuildTimeout whether a check of all targets timed out. Stored from rules version 4 on
 */
public record FailedCheck(
        AttributionCheck check,
        List<String> namedTargets,
        @Nullable String mainlineCommit,
        boolean isFullBuildTimeout) {
    public FailedCheck {
        namedTargets = List.copyOf(namedTargets);
    }

    /** Returns the targets among which the cause lies. */
    public List<String> getTargets() {
        return namedTargets.isEmpty() ? check.targets() : namedTargets;
    }

    public boolean isSupersededBy(AttributionCheck passedCheck) {
        return passedCheck.build().isAfter(check.build())
                && passedCheck.coversJob(check.job())
                && getTargets().stream().allMatch(passedCheck::coversTarget);
    }
}
