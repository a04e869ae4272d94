package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * A queue to add. Repeating the request has no effect.
 *
 * @param repository a git URL without credentials, or an absolute path; absent for the cluster's own repository
 * @param branch a branch, or a pattern with one {@code *} for one queue per matching branch; absent for the repository's default branch
 * @param requiresCodeHost if true, the request is refused unless the coordinator that serves it has the repository's connection
 */
public record AddQueueRequest(
        String name,
        @Nullable String repository,
        @Nullable String branch,
        @Nullable QueueOptions options,
        @Nullable Boolean requiresCodeHost) {
    private static final int MAX_URL_LENGTH = 2_000;

    public AddQueueRequest(
            String name, @Nullable String repository, @Nullable String branch, @Nullable QueueOptions options) {
        this(name, repository, branch, options, null);
    }

    public AddQueueRequest {
        TextChecks.checkId("name", name);
        if (repository != null) {
            TextChecks.checkLine("repository", repository, MAX_URL_LENGTH);
        }
        if (branch != null) {
            TextChecks.checkLine("branch", branch, QueueNames.MAX_LENGTH);
        }
    }
}
