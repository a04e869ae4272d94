package io.mergeq.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.cli.CommandException;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EndTimeParserTest {
    private static final Instant NOW = Instant.parse("2025-01-10T06:00:00Z");

    @ParameterizedTest
    @CsvSource(textBlock = """
        90m,                    ,              2025-01-10T07:30:00Z
        2d,                     ,              2025-01-12T06:00:00Z
        2025-01-31T09:00Z,      ,              2025-01-31T09:00:00Z
        2025-01-31 09:00-08:00, Europe/Berlin, 2025-01-31T17:00:00Z
        2025-07-31 09:00,       Europe/Berlin, 2025-07-31T07:00:00Z
        9:00,                   Europe/Berlin, 2025-01-10T08:00:00Z
        23:00,                  US/Pacific,    2025-01-10T07:00:00Z
        """)
    void parsesDurationsAndTimes(String text, ZoneId zone, Instant expected) {
        assertThat(new EndTimeParser(NOW, zone).parseTimeMs(text)).isEqualTo(expected.toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        17:00             |               | is ambiguous without a time zone
        2025-01-31 09:00  |               | is ambiguous without a time zone
        2025-01-31        | UTC           | is ambiguous without a time of day
        2025-03-30 02:30  | Europe/Berlin | does not exist in Europe/Berlin
        2025-10-26 02:30  | Europe/Berlin | use 2025-10-26T02:30+02:00 or 2025-10-26T02:30+01:00
        06:30             | Europe/Berlin | 06:30 CET has passed; it is now Fri 2025-01-10 07:00 CET
        2024-01-31T09:00Z |               | must be in the future
        2025-02-30 09:00  | UTC           | must be a duration
        tomorrow          |               | must be a duration
        """)
    void refusesAmbiguousPastAndInvalidTimes(String text, ZoneId zone, String expectedMessage) {
        assertThatThrownBy(() -> new EndTimeParser(NOW, zone).parseTimeMs(text))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(expectedMessage);
    }
}
