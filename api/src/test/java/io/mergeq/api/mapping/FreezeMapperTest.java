package io.mergeq.api.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ApiException;
import io.mergeq.api.ControlEndpoint.FreezeWindowRequest;
import io.mergeq.core.model.FreezeWindow;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.zone.ZoneOffsetTransition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FreezeMapperTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        22:00                 | 6:00      | 22:00                 | 06:00
        Fri 16:00             | Mon 08:00 | Fri 16:00             | Mon 08:00
        friday  16:00         | 08:00     | Fri 16:00             | Sat 08:00
        Fri 16:00             | Fri 09:00 | Fri 16:00             | Fri 09:00
        Fri 16:00             | Fri 18:00 | Fri 16:00             | 18:00
        Sat, Sun 00:00        | 24:00     | Sat,Sun 00:00         | 24:00
        Sat-Mon,Wed 20:00     | 00:00     | Mon,Wed,Sat,Sun 20:00 | 24:00
        """)
    void scheduleHasACanonicalTextThatParsesAlike(String from, String to, String expectedFrom, String expectedTo) {
        FreezeWindow window = createWindow(from, to, "UTC");

        assertThat(ScheduleText.fromSchedule(window.schedule())).isEqualTo(new ScheduleText(expectedFrom, expectedTo));
        assertThat(createWindow(expectedFrom, expectedTo, "UTC")).isEqualTo(window);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        5pm           | 18:00     | UTC    | from must be a 24-hour time
        17:00         | 24:30     | UTC    | to must be a 24-hour time
        24:00         | 06:00     | UTC    | from must be before 24:00
        Fry 17:00     | 18:00     | UTC    | from must name days
        Mon, 17:00    | 18:00     | UTC    | from must name days
        Mon-Fri 17:00 | Sat 08:00 | UTC    | to may name one day
        17:00         | Sat 08:00 | UTC    | to may name one day
        Fri 17:00     | 17:00     | UTC    | to is ambiguous
        Fri 17:00     | Fri 17:00 | UTC    | to is ambiguous
        00:00         | 24:00     | UTC    | to leaves no time for landing
        17:00         | 18:00     | PST    | zone must name a time zone
        17:00         | 18:00     | +02:00 | zone must name a time zone
        """)
    void invalidWindowNamesItsField(String from, String to, String zone, String expectedMessage) {
        assertThatThrownBy(() -> createWindow(from, to, zone))
                .isInstanceOf(ApiException.class)
                .hasMessageStartingWith(expectedMessage);
    }

    /** Berlin skipped 02:00 to 03:00 on 2025-03-30, and repeated it on 2025-10-26. */
    @ParameterizedTest
    @CsvSource(textBlock = """
        Fri 16:00, Mon 08:00, 2025-03-28T16:00+01:00, 2025-03-31T08:00+02:00
        Fri 16:00, Mon 08:00, 2025-10-24T16:00+02:00, 2025-10-27T08:00+01:00
        02:30,     04:00,     2025-03-30T03:00+02:00, 2025-03-30T04:00+02:00
        01:00,     02:30,     2025-03-30T01:00+01:00, 2025-03-30T03:30+02:00
        02:15,     02:45,     2025-03-30T03:00+02:00, 2025-03-30T03:45+02:00
        02:15,     02:45,     2025-10-26T02:15+02:00, 2025-10-26T02:45+01:00
        """)
    void occurrenceCoversSkippedAndRepeatedTimes(String from, String to, OffsetDateTime start, OffsetDateTime end) {
        FreezeWindow window = createWindow(from, to, "Europe/Berlin");
        FreezeWindow.Occurrence expected =
                new FreezeWindow.Occurrence(toMs(start.toZonedDateTime()), toMs(end.toZonedDateTime()));

        assertThat(window.findOccurrence(expected.startMs() - 3_600_000)).isEqualTo(expected);
        assertThat(window.findOccurrence(expected.endMs() - 1)).isEqualTo(expected);
        assertThat(window.findOccurrence(expected.endMs()).startMs()).isGreaterThan(expected.endMs());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "America/New_York",
                "America/Santiago",
                "Australia/Lord_Howe",
                "Africa/Casablanca",
                "Pacific/Kiritimati",
                "Pacific/Pago_Pago"
            })
    void dailyOccurrencesEqualThoseOfTheJdk(ZoneId zone) {
        for (int minute = 0; minute < 24 * 60; minute += 45) {
            LocalDateTime first = LocalDateTime.parse("2027-01-01T00:00").plusMinutes(minute);
            FreezeWindow window = createWindow(
                    first.toLocalTime().toString(),
                    first.plusMinutes(75).toLocalTime().toString(),
                    zone.getId());
            long timeMs = toMs(first.atZone(zone));
            for (LocalDateTime start = first; start.getYear() < 2029; start = start.plusDays(1)) {
                ZoneOffsetTransition transition = zone.getRules().getTransition(start);
                Instant expectedStart = transition != null && transition.isGap()
                        ? transition.getInstant()
                        : start.atZone(zone).toInstant();
                long expectedEndMs = toMs(start.plusMinutes(75).atZone(zone).withLaterOffsetAtOverlap());

                assertThat(window.findOccurrence(timeMs))
                        .isEqualTo(new FreezeWindow.Occurrence(expectedStart.toEpochMilli(), expectedEndMs));
                timeMs = expectedEndMs;
            }
        }
    }

    private static long toMs(ZonedDateTime time) {
        return time.toInstant().toEpochMilli();
    }

    private static FreezeWindow createWindow(String from, String to, String zone) {
        return FreezeMapper.toWindow(new FreezeWindowRequest("window", from, to, zone, null, null));
    }
}
