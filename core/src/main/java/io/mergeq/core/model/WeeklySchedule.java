package io.mergeq.core.model;

import java.util.List;

/**
 * Intervals of local time that recur every week.
 *
 * @param days the days on which one starts, from 1 for Monday to 7 for Sunday
 * @param startMinute the minutes after midnight at which it starts
 * @param durationMinutes its length on local clocks, which is less than a week
 */
public record WeeklySchedule(List<Integer> days, int startMinute, int durationMinutes) {
    public static final int DAYS_PER_WEEK = 7;
    public static final int MINUTES_PER_DAY = 24 * 60;

    public WeeklySchedule {
        days = List.copyOf(days);
    }

    public boolean isValid() {
        return !days.isEmpty()
                && days.stream().allMatch(day -> day >= 1 && day <= DAYS_PER_WEEK)
                && startMinute >= 0
                && startMinute < MINUTES_PER_DAY
                && durationMinutes > 0
                && durationMinutes < DAYS_PER_WEEK * MINUTES_PER_DAY;
    }

    /** Returns whether an interval starts {@code epochDay} days after 1970-01-01, which was a Thursday. */
    boolean startsOn(long epochDay) {
        return days.contains(Math.floorMod(epochDay + 3, DAYS_PER_WEEK) + 1);
    }
}
