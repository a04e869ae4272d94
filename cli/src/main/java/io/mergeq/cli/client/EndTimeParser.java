package io.mergeq.cli.client;

import io.mergeq.api.TimeText;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the value of {@code --until}. A local time needs {@code zone}, in which it must occur exactly once. */
record EndTimeParser(Instant now, @Nullable ZoneId zone) {
    long parseTimeMs(String text) {
        Instant time;
        try {
            time = parseTime(text.strip().replaceFirst(" ", "T"));
        } catch (DateTimeException | IllegalArgumentException e) {
            throw createError(
                    "must be a duration such as 90m or 2d, a time with an offset such as 2027-01-31T09:00Z, or with --zone"
                            + " a local time such as 17:00 or '2027-01-31 09:00', got '" + text + "'");
        }
        if (!time.isAfter(now)) {
            throw createError(
                    "must be in the future, but " + formatTime(time) + " has passed; it is now " + formatTime(now));
        }
        return time.toEpochMilli();
    }

    private Instant parseTime(String text) {
        if (text.matches("\\d{4}-\\d\\d-\\d\\d")) {
            throw createError(text + " is ambiguous without a time of day; use " + text
                    + "T00:00Z for its start in UTC, or '" + text + " 00:00' with --zone");
        } else if (!text.contains(":")) {
            return now.plus(Converters.parseDuration(text));
        } else if (!text.contains("T")) {
            LocalTime time = LocalTime.parse(text.indexOf(':') == 1 ? "0" + text : text);
            return resolveLocalTime(LocalDate.ofInstant(now, requireZone(text)).atTime(time));
        }
        return DateTimeFormatter.ISO_DATE_TIME.parseBest(text, OffsetDateTime::from, LocalDateTime::from)
                        instanceof OffsetDateTime time
                ? time.toInstant()
                : resolveLocalTime(LocalDateTime.parse(text));
    }

    private Instant resolveLocalTime(LocalDateTime time) {
        List<ZoneOffset> offsets = requireZone(time).getRules().getValidOffsets(time);
        if (offsets.size() != 1) {
            throw createError(
                    offsets.isEmpty()
                            ? time + " does not exist in " + zone + ", because the clocks skip it"
                            : time + " occurs twice in " + zone + "; use " + time.atOffset(offsets.get(0)) + " or "
                                    + time.atOffset(offsets.get(1)));
        }
        return time.toInstant(offsets.get(0));
    }

    private ZoneId requireZone(Object localTime) {
        if (zone == null) {
            throw createError(localTime + " is ambiguous without a time zone; add one, such as --zone Europe/Berlin");
        }
        return zone;
    }

    private String formatTime(Instant time) {
        return TimeText.formatTime(time.toEpochMilli(), zone == null ? null : zone.getId());
    }

    private static CommandException createError(String problem) {
        return new CommandException(ExitStatus.USAGE_ERROR, "--until " + problem);
    }
}
