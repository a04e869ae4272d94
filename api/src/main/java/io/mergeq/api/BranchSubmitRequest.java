package io.mergeq.api;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A branch of a queue's repository to add to that queue.
 *
 * @param id chosen by the client; a repeated submission with the same id, ref and commit has no effect
 * @param ref a branch name, or a full name that starts with {@code refs/}
 * @param expectedCommit the full id of the commit that {@code ref} must name; absent for any commit
 * @param priority absent for normal, or what the queue's rule on the author says
 */
public record BranchSubmitRequest(
        String id,
        String ref,
        @Nullable String expectedCommit,
        @Nullable ChangePriority priority) {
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
        if (expectedCommit != null && !expectedCommit.matches("[0-9a-f]{40}")) {
            throw ApiException.forField(
                    "expected_commit", "must be a full commit id of 40 lower-case hexadecimal digits");
        }
    }

    public BranchSubmitRequest(String id, String ref) {
        this(id, ref, null);
    }

    public BranchSubmitRequest(String id, String ref, @Nullable String expectedCommit) {
        this(id, ref, expectedCommit, null);
    }
}
