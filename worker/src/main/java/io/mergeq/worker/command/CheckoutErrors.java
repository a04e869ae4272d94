package io.mergeq.worker.command;

import io.mergeq.git.GitException;
import io.mergeq.git.SubmoduleMirrors;
import java.util.regex.Pattern;

/** Classifies the errors of a checkout by their messages, because git has one exit status for all. */
final class CheckoutErrors {
    /** Starts the message for a URL of a submodule or of Git LFS that only the changes ahead of the build's head have. */
    static final String PENDING_SETTINGS = "waiting for an earlier change to land";

    /** Git LFS prints an object's status from the server in brackets. The text beside it differs between servers. */
    private static final Pattern INVALID_TREE = Pattern.compile("error: invalid path|File name too long|"
            + "Smudge error: .*(missing object|Object does not exist|Repository or object not found|expected OID|\\[(404|410)])|"
            + SubmoduleMirrors.INVALID_SUBMODULE);

    private static final Pattern REMOTE_ERROR =
            Pattern.compile("Smudge error: |" + SubmoduleMirrors.UNAVAILABLE_SUBMODULE);

    private static final Pattern TEMPORARY_ERROR = Pattern.compile(
            "(?i)\\b(408|429|5\\d\\d)\\b|server error|fatal error|rate limit|too many requests|connection|connect to|"
                    + "unreachable|no route|resolve host|no such host|server misbehaving|timed? ?out|received nothing|too slow|temporar|hung up|\\bEOF\\b|empty reply|broken pipe");

    private CheckoutErrors() {}

    /** Returns whether the {@code message} of an {@linkplain #isOutage outage} shows that its server is down or overloaded. */
    static boolean isTemporary(String message) {
        return TEMPORARY_ERROR.matcher(message).find();
    }

    /** Returns the temporary outage for a commit of a submodule that the primary repository has, or with {@code primaryError} may have. */
    static GitException createLagError(String url, String commit, String primaryError) {
        return new GitException(SubmoduleMirrors.UNAVAILABLE_SUBMODULE + ": " + url + " lacks commit " + commit
                + ", which is temporary if build.repository_url names a mirror; "
                + (primaryError.isEmpty() ? "the coordinators' repository has it" : primaryError));
    }

    /** Returns whether no worker can check out the tree. */
    static boolean isInvalidTree(GitException error) {
        return INVALID_TREE.matcher(String.valueOf(error.getMessage())).find();
    }

    /** Returns whether the server of a submodule or of Git LFS has failed, which says nothing about the tree. */
    static boolean isOutage(GitException error) {
        return !isInvalidTree(error)
                && REMOTE_ERROR.matcher(String.valueOf(error.getMessage())).find();
    }

    static boolean isLfsError(GitException error) {
        return String.valueOf(error.getMessage()).contains("Smudge error: ");
    }

    static boolean hasPendingSettings(GitException error) {
        return String.valueOf(error.getMessage()).startsWith(PENDING_SETTINGS);
    }
}
