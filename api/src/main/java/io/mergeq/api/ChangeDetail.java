package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change. It never holds the executor's payload.
 *
 * @param queue absent from releases up to 0.5
 * @param holdReason absent unless the change is held
 * @param sequence the index in acceptance order
 * @param priority absent unless it is low
 * @param submitter the user who submitted the change
 * @param branch absent for a simulated change
 * @param dependencies the unresolved dependencies in queue order; an explanation lists only the nearest
 * @param builds the retained builds in funding order; for a final change, as they were when it became final
 * @param verdict absent while the change is pending
 * @param qualifiedAtMs when its latency started, if it waited for its target analysis or is a pull request; otherwise {@code acceptedAtMs} applies
 * @param labelPending true in the answer to a cancellation until the pull request is seen without its label; otherwise absent. A restore
 *     from an earlier backup would queue it again until then. Repeat the request to check
 */
public record ChangeDetail(
        String id,
        @Nullable String queue,
        ChangeState state,
        @Nullable Hold holdReason,
        long sequence,
        boolean urgent,
        @Nullable ChangePriority priority,
        String author,
        String submitter,
        String title,
        List<String> targets,
        int linesChanged,
        @Nullable String parent,
        @Nullable BranchDetail branch,
        long acceptedAtMs,
        @Nullable Long qualifiedAtMs,
        @Nullable Long resolvedAtMs,
        int dependencyCount,
        List<String> dependencies,
        List<BuildDetail> builds,
        @Nullable VerdictDetail verdict,
        @Nullable Boolean labelPending) {
    public ChangeDetail withBuilds(List<BuildDetail> newBuilds) {
        return copyDetail(newBuilds, labelPending);
    }

    public ChangeDetail withLabelPending(boolean isPending) {
        return copyDetail(builds, isPending ? true : null);
    }

    private ChangeDetail copyDetail(List<BuildDetail> newBuilds, @Nullable Boolean newLabelPending) {
        return new ChangeDetail(
                id,
                queue,
                state,
                holdReason,
                sequence,
                urgent,
                priority,
                author,
                submitter,
                title,
                targets,
                linesChanged,
                parent,
                branch,
                acceptedAtMs,
                qualifiedAtMs,
                resolvedAtMs,
                dependencyCount,
                dependencies,
                newBuilds,
                verdict,
                newLabelPending);
    }

    /** Returns the time from which its latency counts. */
    public long computeStartMs() {
        return qualifiedAtMs == null ? acceptedAtMs : qualifiedAtMs;
    }
}
