package io.mergeq.api;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads time zones and writes times as users know them. */
public final class TimeText {
    private static final DateTimeFormatter MINUTES = DateTimeFormatter.ofPattern("EEE yyyy-MM-dd HH:mm zzz", Locale.US);
    private static final DateTimeFormatter SECONDS =
            DateTimeFormatter.ofPattern("EEE yyyy-MM-dd HH:mm:ss zzz", Locale.US);

    private static final Set<String> ZONE_IDS = ZoneId.getAvailableZoneIds();

    private TimeText() {}

    /** Returns a text such as {@code Mon 2027-01-11 08:00 CET}. It is in UTC if {@code zone} is null, or unknown to this JDK. */
    public static String formatTime(long timeMs, @Nullable String zone) {
        ZonedDateTime time = Instant.ofEpochMilli(timeMs).atZone(ZoneId.of(isZone(zone) ? zone : "UTC"));
        return (time.getSecond() == 0 ? MINUTES : SECONDS).format(time);
    }

    /** Accepts only the names of the time zone database, because an offset or an abbreviation such as PST ignores daylight saving time. */
    public static ZoneId parseZone(@Nullable String zone) {
        if (!isZone(zone)) {
            throw ApiException.forField(
                    "zone",
                    zone == null
                            ? "is required"
                            : "must name a time zone such as Europe/Berlin, America/Los_Angeles or UTC, got '" + zone
                                    + "'");
        }
        return ZoneId.of(zone);
    }

    public static boolean isZone(@Nullable String zone) {
        return zone != null && ZONE_IDS.contains(zone);
    }
}
