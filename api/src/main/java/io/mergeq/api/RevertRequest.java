package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * A request to undo a landed change.
 *
 * @param id chosen by the client for the change that reverts; a repeated request with the same id has no further effect. A pull request
 *     does not use it
 * @param reason one line for the commit message
 */
public record RevertRequest(String id, @Nullable String reason) {
    /**
     * The revert, which may be that of an earlier request. Exactly one field is present.
     *
     * @param id the urgent change
     * @param pullRequestUrl the open pull request, for a queue with a code host
     */
    public record Response(@Nullable String id, @Nullable String pullRequestUrl) {}

    public RevertRequest {
        TextChecks.checkId("id", id);
        if (reason != null) {
            TextChecks.checkLine("reason", reason, ApiLimits.MAX_TITLE_LENGTH);
        }
    }
}
