package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * The origin of a change in the git repository.
 *
 * @param commit the commit that {@code ref} had at submission
 * @param allTargetsReason why the change conflicts with every other, if it does
 * @param pullRequestAuthor the user who opened the pull request, and who may cancel the change
 */
public record BranchDetail(
        String ref,
        String commit,
        @Nullable String allTargetsReason,
        @Nullable String pullRequestUrl,
        @Nullable String pullRequestAuthor) {}
