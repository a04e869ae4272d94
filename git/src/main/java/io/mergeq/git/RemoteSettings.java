package io.mergeq.git;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files that tell git how to reach the remote. Git passes an HTTP URL to its subprocesses as an argument, which every
 * user of the machine can read, so a user name and password move from the URL to a credential helper.
 *
 * @param config sections of the mirror's configuration
 * @param credentials the content of {@link #CREDENTIALS_FILE}, in the format of git-credential-store(1)
 */
record RemoteSettings(String config, String credentials) {
    static final String CREDENTIALS_FILE = "credentials";

    private static final Pattern URL_WITH_PASSWORD =
            Pattern.compile("(?<scheme>https?://)[^/:@]+:[^/@]*@(?<host>[^/]+)(?<path>.*)");

    /**
     * The empty value removes the user's helpers, which would replace or store the password. Only {@code get} is passed
     * on, because git erases a password after one refusal. An empty query matches the only entry.
     */
    private static final String CREDENTIAL_SECTION = """
            [credential %s]
            helper =
            helper = "!f() { test $1 != get || git credential-store --file=%s get </dev/null; }; f"
            """;

    static RemoteSettings fromUrl(String url) {
        Matcher matcher = URL_WITH_PASSWORD.matcher(url);
        if (!matcher.matches()) {
            return new RemoteSettings(formatRemoteSection(url), "");
        }
        String origin = matcher.group("scheme") + matcher.group("host");
        return new RemoteSettings(
                formatRemoteSection(origin + matcher.group("path"))
                        + CREDENTIAL_SECTION.formatted(quoteValue(origin), CREDENTIALS_FILE),
                url + "\n");
    }

    private static String formatRemoteSection(String url) {
        return "[remote " + quoteValue(Mirror.REMOTE) + "]\ntagOpt = --no-tags\nurl = " + quoteValue(url) + "\n";
    }

    private static String quoteValue(String value) {
        return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
    }
}
