package io.mergeq.cli;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Formats values for a terminal. */
public final class TerminalText {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
    private static final Pattern LOG_CONTROL_SEQUENCE =
            Pattern.compile("\\e\\[[0-?]*+[ -/]*+[@-~]|[\\p{Cc}&&[^\\t\\n]]");

    private TerminalText() {}

    /** Replaces control characters with spaces, so that {@code text} cannot drive the terminal. */
    public static String sanitizeText(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll(" ");
    }

    /** Removes color and cursor sequences, and control characters other than tabs and line ends. CR ends a line. */
    public static String sanitizeLog(String text) {
        return LOG_CONTROL_SEQUENCE
                .matcher(text.replace("\r\n", "\n").replace('\r', '\n'))
                .replaceAll("");
    }

    /** Escapes the control characters that JSON allows in strings (U+007F to U+009F). {@code json} is one line. */
    public static String sanitizeJson(String json) {
        return CONTROL_CHARACTER
                .matcher(json)
                .replaceAll(match ->
                        "\\\\u" + HexFormat.of().toHexDigits(match.group().charAt(0)));
    }

    /** Formats a duration in its two largest units, such as {@code 12m5s}. A negative one is formatted as zero. */
    public static String formatDuration(long durationMs) {
        Duration duration = Duration.ofMillis(Math.max(0, durationMs));
        if (duration.toDays() > 0) {
            return duration.toDays() + "d" + duration.toHoursPart() + "h";
        } else if (duration.toHours() > 0) {
            return duration.toHours() + "h" + duration.toMinutesPart() + "m";
        }
        return (duration.toMinutes() > 0 ? duration.toMinutes() + "m" : "") + duration.toSecondsPart() + "s";
    }

    /** Joins the first {@code maxCount} of {@code values}, and gives the number of the others. */
    public static String formatList(List<String> values, int maxCount) {
        return formatList(values, values.size(), maxCount);
    }

    /** Formats up to {@code maxCount} of {@code values}, which are part of a list of {@code totalCount}. */
    public static String formatList(List<String> values, int totalCount, int maxCount) {
        if (totalCount <= maxCount) {
            return values.isEmpty() ? "-" : String.join(", ", values);
        }
        return String.join(", ", values.subList(0, maxCount)) + " and " + (totalCount - maxCount) + " more";
    }
}
