package io.mergeq.api;

import java.util.regex.Pattern;

/**
 * The log of a running or finished build, from the requested offset on.
 *
 * @param text the command's standard output and error, decoded as UTF-8; it may hold any control character
 * @param nextOffset the offset with which to request what follows {@code text}
 * @param complete whether the build has ended, so that nothing follows
 */
public record BuildLog(String build, String text, long nextOffset, boolean complete) {
    private static final Pattern BUILD_ID = Pattern.compile("b\\d{1,18}");

    /** Returns the number of a build id, or throws an {@link ApiException} that names {@code field}. */
    public static long parseBuildId(String field, String text) {
        if (!BUILD_ID.matcher(text).matches()) {
            throw ApiException.forField(field, "must be a build id such as b12, got '" + text + "'");
        }
        return Long.parseLong(text.substring(1));
    }
}
