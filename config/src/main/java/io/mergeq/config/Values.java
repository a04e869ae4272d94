package io.mergeq.config;

import io.mergeq.config.shell.ShellScript;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers of scalar values, shared by files and flags. Each throws {@link IllegalArgumentException} on bad input. */
public final class Values {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,127}");
    private static final Pattern COUNT = Pattern.compile("\\d{1,9}");
    private static final Pattern DURATION = Pattern.compile("([1-9]\\d{0,8})(ms|s|m|h)");
    private static final Pattern GIT_URL = Pattern.compile("[^/]+:");
    private static final Pattern MALFORMED_HTTP_URL =
            Pattern.compile("https?://(?!([^/?#@\\s]*@)?(\\[[^]]+]|[^/?#@\\s:]+)(:\\d*)?(/|$))");

    private Values() {}

    /** Parses the name of a cluster, node or user. A valid name is safe as a file name and as a header value. */
    public static String parseName(String text) {
        if (!NAME.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "must be 1 to 128 letters, digits or characters of '._@-', starting with a letter or digit, but was '"
                            + text + "'");
        }
        return text;
    }

    public static int parsePositiveInt(String text) {
        if (!COUNT.matcher(text).matches() || Integer.parseInt(text) == 0) {
            throw new IllegalArgumentException("must be an integer from 1 to 999999999, but was '" + text + "'");
        }
        return Integer.parseInt(text);
    }

    static long parsePositiveLong(String text) {
        if (!text.matches("[1-9]\\d{0,17}")) {
            throw new IllegalArgumentException(
                    "must be a positive integer of at most 18 digits, but was '" + text + "'");
        }
        return Long.parseLong(text);
    }

    public static Duration parseDuration(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "must be a positive duration such as 500ms, 10s, 5m or 1h, but was '" + text + "'");
        }
        long amount = Long.parseLong(matcher.group(1));
        return switch (matcher.group(2)) {
            case "ms" -> Duration.ofMillis(amount);
            case "s" -> Duration.ofSeconds(amount);
            case "m" -> Duration.ofMinutes(amount);
            default -> Duration.ofHours(amount);
        };
    }

    /** Parses a git URL, or a path that is resolved against {@code directory}. As in git, a URL has a colon before any slash. */
    public static String parseRepositoryUrl(String text, Path directory) {
        if (text.isBlank() || text.startsWith("-")) {
            throw new IllegalArgumentException("must be a git URL or a path, but was '" + text + "'");
        }
        // Git would repeat parts of such a URL's password in its errors.
        if (MALFORMED_HTTP_URL.matcher(text).lookingAt()) {
            throw new IllegalArgumentException("must have the form http[s]://[USER:PASSWORD@]HOST[:PORT]/PATH;"
                    + " percent-encode spaces and the characters /?#@ in USER and PASSWORD");
        }
        return GIT_URL.matcher(text).lookingAt()
                ? text
                : parsePath(text, directory).toString();
    }

    /** Resolves a path against {@code directory}. As in a shell, a leading {@code ~} means the user's home directory. */
    public static Path parsePath(String text, Path directory) {
        if (text.equals("~") || text.startsWith("~/")) {
            String home = Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
            return Path.of(home, text.substring(1)).normalize();
        }
        if (text.startsWith("~") || text.startsWith("$")) {
            throw new IllegalArgumentException(
                    "must not start with a variable or ~USER, which are not expanded, but was '" + text
                            + "'; write an absolute path, or start with ~/ or ./");
        }
        return directory.toAbsolutePath().resolve(text).normalize();
    }

    /** Parses a shell command. A blank one would always succeed. */
    public static String parseCommand(String text) {
        if (text.isBlank()) {
            throw new IllegalArgumentException("must not be blank");
        }
        return text;
    }

    /** Parses a build or target command, which runs as a {@link ShellScript}. */
    public static String parseScript(String text) {
        ShellScript.createScript(parseCommand(text));
        return text;
    }

    public static String formatDuration(Duration duration) {
        return duration.toMillisPart() == 0 ? duration.toSeconds() + "s" : duration.toMillis() + "ms";
    }

    /** Returns the element of {@code choices} whose string form is {@code text}. */
    static <T> T parseChoice(String text, T[] choices) {
        return Arrays.stream(choices)
                .filter(choice -> choice.toString().equals(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "must be one of " + Arrays.toString(choices) + ", but was '" + text + "'"));
    }

    static boolean parseBoolean(String text) {
        return switch (text) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("must be true or false, but was '" + text + "'");
        };
    }
}
