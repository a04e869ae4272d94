package io.mergeq.core.model;

/**
 * A pause of landing that recurs every week.
 *
 * @param reason may be empty
 * @param allowUrgent whether urgent changes and their stack ancestors still land
 */
public record FreezeWindow(String name, WeeklySchedule schedule, ZoneOffsets zone, String reason, boolean allowUrgent) {
    /** Landing stops this long before an occurrence, so that a running push has completed or been abandoned at its start. */
    public static final long START_MARGIN_MS = 5_000;

    private static final long MINUTE_MS = 60_000;
    private static final long DAY_MS = WeeklySchedule.MINUTES_PER_DAY * MINUTE_MS;

    /** One interval of a window. It excludes {@code endMs}. */
    public record Occurrence(long startMs, long endMs) {
        /** Returns when landing stops for it. */
        public long getEffectiveStartMs() {
            return startMs - START_MARGIN_MS;
        }
    }

    /** Returns the first occurrence that ends after {@code timeMs}. The schedule must be valid. */
    public Occurrence findOccurrence(long timeMs) {
        long durationMs = schedule.durationMinutes() * MINUTE_MS;
        // The local date is at most one day before the date in UTC, and a skipped end is at most one day late.
        for (long day = Math.floorDiv(timeMs - durationMs, DAY_MS) - 2; ; day++) {
            if (schedule.startsOn(day)) {
                long localStartMs = day * DAY_MS + schedule.startMinute() * MINUTE_MS;
                long endMs = zone.resolveEndMs(localStartMs + durationMs);
                if (endMs > timeMs) {
                    return new Occurrence(zone.resolveStartMs(localStartMs), endMs);
                }
            }
        }
    }

    public FreezeWindow withName(String newName) {
        return new FreezeWindow(newName, schedule, zone, reason, allowUrgent);
    }

    public FreezeWindow withZone(ZoneOffsets newZone) {
        return new FreezeWindow(name, schedule, newZone, reason, allowUrgent);
    }
}
