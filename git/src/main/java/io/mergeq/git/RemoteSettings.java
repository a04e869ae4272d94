package io.mergeq.git;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files that tell git how to reach the remote. Git passes an HTTP URL to its subprocesses as an argument, which every
 * user of the machine can read, so a user name and password move from the URL to a credential helper.
 *
 * @param config sections of the mirror's configuration
 * @param credentials the content of {@link #CREDENTIALS_FILE}, which the mirror's credential helper reads
 */
record RemoteSettings(String config, String credentials) {
    static final String CREDENTIALS_FILE = "credentials";

    private static final Pattern URL_WITH_USER =
            Pattern.compile("(?<scheme>https?://)[^/:@]+(?<password>:[^/@]*)?@(?<host>[^/]+)(?<path>.*)");

    /**
     * The empty value removes the user's helpers, which would replace or store the password. Only {@code get} is passed
     * on, because git erases a password after one refusal.
     */
    private static final String CREDENTIAL_SECTION = """
            [credential %s]
            helper =
            helper = "!f() { test $1 != get || { %s; }; }; f"
            """;

    /** An empty query matches the only entry. */
    private static final String READ_PASSWORD = "git credential-store --file=" + CREDENTIALS_FILE + " get </dev/null";

    /** Asks the user's helpers, outside the mirror. If they have no password, the user name is a token and needs none. */
    private static final String QUERY_PASSWORD = "unset GIT_DIR; git -C / credential fill <" + CREDENTIALS_FILE
            + " 2>/dev/null || { cat " + CREDENTIALS_FILE + "; echo password=; }";

    static RemoteSettings fromUrl(String url) {
        Matcher matcher = URL_WITH_USER.matcher(url);
        if (!matcher.matches()) {
            return new RemoteSettings(formatRemoteSection(url), "");
        }
        String origin = matcher.group("scheme") + matcher.group("host");
        boolean hasPassword = matcher.group("password") != null;
        return new RemoteSettings(
                formatRemoteSection(origin + matcher.group("path"))
                        + CREDENTIAL_SECTION.formatted(
                                quoteValue(origin), hasPassword ? READ_PASSWORD : QUERY_PASSWORD),
                (hasPassword ? "" : "url=") + url + "\n");
    }

    private static String formatRemoteSection(String url) {
        return "[remote " + quoteValue(Mirror.REMOTE) + "]\ntagOpt = --no-tags\nurl = " + quoteValue(url) + "\n";
    }

    private static String quoteValue(String value) {
        return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
    }
}
