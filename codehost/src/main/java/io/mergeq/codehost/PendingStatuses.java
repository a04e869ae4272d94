package io.mergeq.codehost;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Objects;

/** Ends the statuses of a repository that has been disconnected, whose changes are cancelled without a reconciler to say so. */
public final class PendingStatuses {
    private static final String DESCRIPTION = "Cancelled: the repository was disconnected from mergeq.";

    private PendingStatuses() {}

    /** Replaces the pending status of every labelled pull request. */
    public static void cancelAll(CodeHost host) {
        List<Long> numbers = List.copyOf(host.listLabelledVersions().keySet());
        for (List<Long> batch : Lists.partition(numbers, host.getReadLimits().batchSize())) {
            host.readPullRequests(batch).values().stream()
                    .filter(PullRequest::hasPendingStatus)
                    .forEach(pullRequest -> host.setStatus(
                            pullRequest,
                            new CommitStatus(
                                    CommitStatus.State.CANCELLED,
                                    DESCRIPTION,
                                    Objects.requireNonNull(pullRequest.status()).url())));
        }
    }
}
