package io.mergeq.api;

import java.util.regex.Pattern;

/**
 * A branch of the cluster's repository to add to the queue.
 *
 * @param id chosen by the client; a repeated submission with the same id and ref has no effect, even if the ref has moved
 * @param ref a branch name, or a full name that starts with {@code refs/}
 */
public record BranchSubmitRequest(String id, String ref) {
    private static final int MAX_REF_LENGTH = 1_000;

    /** Finds a violation of the rules of git-check-ref-format. */
    private static final Pattern INVALID_REF =
            Pattern.compile("[\\x00-\\x20\\x7f~^:?*\\[\\\\]|\\.\\.|@\\{|(^|/)[./]|\\.lock(/|\\z)|[./]\\z");

    public BranchSubmitRequest {
        TextChecks.checkId("id", id);
        TextChecks.checkName("ref", ref, MAX_REF_LENGTH);
        if (INVALID_REF.matcher(ref).find()) {
            throw ApiException.forField("ref", "must be a valid git branch name, got '" + ref + "'");
        }
    }
}
