package io.mergeq.api.mapping;

import static io.mergeq.core.model.WeeklySchedule.DAYS_PER_WEEK;
import static io.mergeq.core.model.WeeklySchedule.MINUTES_PER_DAY;

import io.mergeq.api.ApiException;
import io.mergeq.core.model.WeeklySchedule;
import java.time.DayOfWeek;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@link WeeklySchedule} as users write it, such as from {@code Mon-Fri 22:00} to {@code 06:00}. */
record ScheduleText(String from, String to) {
    private static final Pattern BOUNDARY = Pattern.compile("(?:(.*\\S)\\s+)?([01]?\\d|2[0-3]|24(?=:00)):([0-5]\\d)");

    /** {@code days} is empty if the text names none. */
    private record Boundary(List<Integer> days, int minute) {}

    static ScheduleText fromSchedule(WeeklySchedule schedule) {
        List<Integer> days = schedule.days();
        int endMinute = schedule.startMinute() + schedule.durationMinutes();
        String dayNames = days.stream().map(ScheduleText::formatDay).collect(Collectors.joining(",", "", " "));
        return new ScheduleText(
                (days.size() == DAYS_PER_WEEK ? "" : dayNames) + formatMinute(schedule.startMinute()),
                days.size() == 1 && endMinute > MINUTES_PER_DAY
                        ? formatDay(days.get(0) + endMinute / MINUTES_PER_DAY) + " "
                                + formatMinute(endMinute % MINUTES_PER_DAY)
                        : formatMinute(endMinute > MINUTES_PER_DAY ? endMinute - MINUTES_PER_DAY : endMinute));
    }

    WeeklySchedule parseSchedule() {
        Boundary start = parseBoundary("from", from);
        Boundary end = parseBoundary("to", to);
        if (start.minute() == MINUTES_PER_DAY) {
            throw ApiException.forField("from", "must be before 24:00; use 00:00 of the next day");
        }
        List<Integer> days = start.days().isEmpty() ? parseDays("from", "Mon-Sun") : start.days();
        int durationMinutes = end.minute() - start.minute();
        if (end.days().isEmpty()) {
            durationMinutes += durationMinutes < 0 ? MINUTES_PER_DAY : 0;
        } else if (days.size() == 1 && end.days().size() == 1) {
            durationMinutes = Math.floorMod(
                    durationMinutes + (end.days().get(0) - days.get(0)) * MINUTES_PER_DAY,
                    DAYS_PER_WEEK * MINUTES_PER_DAY);
        } else {
            throw ApiException.forField(
                    "to", "may name one day, and only if from names one, got '" + from + "' to '" + to + "'");
        }
        if (durationMinutes == 0) {
            throw ApiException.forField(
                    "to", "is ambiguous, because it equals from; for whole days use 00:00 to 24:00");
        } else if (days.size() == DAYS_PER_WEEK && durationMinutes == MINUTES_PER_DAY) {
            throw ApiException.forField("to", "leaves no time for landing; use 'mergeq pause' instead");
        }
        return new WeeklySchedule(days, start.minute(), durationMinutes);
    }

    private static Boundary parseBoundary(String field, String text) {
        Matcher matcher = BOUNDARY.matcher(text.strip());
        if (!matcher.matches()) {
            throw ApiException.forField(
                    field,
                    "must be a 24-hour time after optional days, such as 22:00 or 'Fri 16:00', got '" + text + "'");
        }
        return new Boundary(
                matcher.group(1) == null ? List.of() : parseDays(field, matcher.group(1)),
                Integer.parseInt(matcher.group(2)) * 60 + Integer.parseInt(matcher.group(3)));
    }

    /** A range may wrap around the end of the week. */
    private static List<Integer> parseDays(String field, String text) {
        return Stream.of(text.split(",", -1))
                .flatMap(range -> {
                    String[] names = range.split("-", 2);
                    int first = parseDay(field, names[0]);
                    int last = parseDay(field, names[names.length - 1]);
                    return IntStream.rangeClosed(0, Math.floorMod(last - first, DAYS_PER_WEEK))
                            .mapToObj(offset -> DayOfWeek.of(first).plus(offset).getValue());
                })
                .distinct()
                .sorted()
                .toList();
    }

    private static int parseDay(String field, String text) {
        String name = text.strip();
        return Stream.of(DayOfWeek.values())
                .filter(day -> name.equalsIgnoreCase(day.name()) || name.equalsIgnoreCase(formatDay(day.getValue())))
                .findFirst()
                .orElseThrow(() -> ApiException.forField(
                        field, "must name days such as Fri, Mon-Fri or Sat,Sun, got '" + name + "'"))
                .getValue();
    }

    private static String formatDay(int day) {
        return DayOfWeek.SUNDAY.plus(day).getDisplayName(TextStyle.SHORT, Locale.US);
    }

    private static String formatMinute(int minute) {
        return String.format(Locale.ROOT, "%02d:%02d", minute / 60, minute % 60);
    }
}
