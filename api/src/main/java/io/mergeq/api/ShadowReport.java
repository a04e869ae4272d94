package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster in shadow mode would have done with the latest merges on its code host.
 *
 * @param merges oldest first
 * @param delay null if no merge would have landed
 */
public record ShadowReport(List<Merge> merges, @Nullable Delay delay) {
    /** What the queue would have done with a merge. */
    public enum Outcome {
        PENDING,
        WOULD_LAND,
        WOULD_REJECT,
        /** The mainline was already broken on its targets, a force-push removed it, or it was cancelled or empty. */
        NOT_JUDGED
    }

    /**
     * A merged pull request, or a direct push.
     *
     * @param change its latest attempt in the queue
     * @param commit the tip of the host's mainline after it
     * @param mergedAtMs when the queue noticed it
     * @param decidedAtMs when the queue would have landed or rejected it
     */
    public record Merge(
            String change,
            String commit,
            String title,
            @Nullable Long pullRequest,
            @Nullable String pullRequestUrl,
            Outcome outcome,
            long mergedAtMs,
            @Nullable Long decidedAtMs,
            @Nullable VerdictDetail verdict) {}

    /** How much later than on the host the merges would have landed. */
    public record Delay(long p50Ms, long p90Ms, long maxMs) {}

    public List<Merge> listMerges(Outcome outcome) {
        return merges.stream().filter(merge -> merge.outcome() == outcome).toList();
    }
}
