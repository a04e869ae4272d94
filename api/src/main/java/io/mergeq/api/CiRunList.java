package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs on the team's CI that hold slots, oldest first. */
public record CiRunList(List<CiRun> runs) {
    /**
     * One run.
     *
     * @param build absent for a branch that was adopted after a restore, or whose run has failed before all its checks reported
     * @param change the build's last change. It is absent for a check of the mainline
     * @param cancelling whether its result is no longer needed
     * @param branch absent until mergeq is about to push it, like {@code commit}
     * @param url the CI's page
     * @param startedAtMs when mergeq learned of the latest start of a check
     */
    public record CiRun(
            String id,
            String queue,
            @Nullable String build,
            @Nullable String change,
            boolean cancelling,
            @Nullable String branch,
            @Nullable String commit,
            @Nullable String url,
            long fundedAtMs,
            @Nullable Long startedAtMs,
            List<CiCheck> checks) {}

    /** A required check. {@code state} is unreported, queued, running, passed, skipped, cancelled or failed. */
    public record CiCheck(String name, String state) {}
}
