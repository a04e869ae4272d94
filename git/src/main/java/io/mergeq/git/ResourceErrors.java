package io.mergeq.git;

import java.util.regex.Pattern;

/** Recognizes the errors that are never evidence against a change: a full disk, a timeout and a missing commit. */
public final class ResourceErrors {
    /** The texts of {@code ENOSPC}, and git's own. */
    private static final Pattern NO_SPACE_ERROR =
            Pattern.compile("(?i)no space left on device|ENOSPC|out of diskspace");

    private static final String QUOTA_ERROR = "isk quota exceeded";

    /** The errors of curl and ssh, and the statuses with which a proxy ends a slow request. */
    private static final Pattern TRANSPORT_TIMEOUT =
            Pattern.compile("(HTTP|returned error:) (408|504|524)\\b|timed out");

    private ResourceErrors() {}

    public static boolean isResourceError(Throwable error) {
        String message = String.valueOf(error.getMessage());
        return error instanceof GitTimeoutException
                || error instanceof MissingCommitException
                || namesFullDisk(message)
                || (error instanceof GitException && namesTransportTimeout(message));
    }

    public static boolean namesTransportTimeout(String errorOutput) {
        return TRANSPORT_TIMEOUT.matcher(errorOutput).find();
    }

    public static boolean namesFullDisk(String output) {
        return NO_SPACE_ERROR.matcher(output).find() || namesExceededQuota(output);
    }

    /** The free space of a file system does not show an account's quota. */
    public static boolean namesExceededQuota(String output) {
        return output.contains(QUOTA_ERROR);
    }
}
