package io.mergeq.cli;

import io.mergeq.config.HostPort;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.User;
import io.mergeq.config.Values;
import io.mergeq.planner.Policy;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.function.Function;
import picocli.CommandLine;

/** Converters that validate flags by the same rules as configuration files. */
public final class Converters {
    private Converters() {}

    /** Returns {@code name} if it names a {@link Policy}. */
    public static String parsePolicyName(String name) {
        if (Policy.findByName(name).isEmpty()) {
            throw new IllegalArgumentException(
                    "must be one of " + Arrays.toString(Policy.values()) + ", but was '" + name + "'");
        }
        return name;
    }

    private abstract static class ParsingConverter<T> implements CommandLine.ITypeConverter<T> {
        private final Function<String, T> parser;

        ParsingConverter(Function<String, T> parser) {
            this.parser = parser;
        }

        @Override
        public T convert(String text) {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        }
    }

    public static final class PositiveInt extends ParsingConverter<Integer> {
        PositiveInt() {
            super(Values::parsePositiveInt);
        }
    }

    public static final class Name extends ParsingConverter<String> {
        Name() {
            super(Values::parseName);
        }
    }

    public static final class Host extends ParsingConverter<String> {
        Host() {
            super(HostPort::parseHost);
        }
    }

    public static final class PolicyName extends ParsingConverter<String> {
        PolicyName() {
            super(Converters::parsePolicyName);
        }
    }

    public static final class PositiveDuration extends ParsingConverter<Duration> {
        PositiveDuration() {
            super(Values::parseDuration);
        }
    }

    /** Converts an age, a date in UTC or an ISO 8601 instant to milliseconds since the Unix epoch. */
    public static final class PastTimeMs extends ParsingConverter<Long> {
        PastTimeMs() {
            super(text -> parseTimeMs(text, Instant.now()::minus, "an age"));
        }
    }

    /** Parses a duration from now, a date in UTC or a time with an offset. */
    public static final class FutureTimeMs extends ParsingConverter<Long> {
        FutureTimeMs() {
            super(text -> parseTimeMs(text, Instant.now()::plus, "a duration"));
        }
    }

    /** Parses a duration as configuration files have it, or a number of days. */
    public static Duration parseDuration(String text) {
        return text.matches("\\d{1,5}d") ? Duration.parse("P" + text) : Values.parseDuration(text);
    }

    private static long parseTimeMs(String text, Function<Duration, Instant> resolveDuration, String durationName) {
        try {
            Instant time;
            if (text.contains("-")) {
                time = text.contains("T")
                        ? OffsetDateTime.parse(text).toInstant()
                        : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
            } else {
                time = resolveDuration.apply(parseDuration(text));
            }
            return Math.max(0, time.toEpochMilli());
        } catch (DateTimeException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "must be " + durationName
                            + " such as 90m, 12h or 7d, a date such as 2027-01-31, or a time such as 2027-01-31T09:00Z, but was '"
                            + text + "'",
                    e);
        }
    }

    public static final class ShellCommand extends ParsingConverter<String> {
        ShellCommand() {
            super(Values::parseScript);
        }
    }

    public static final class RepositoryUrl extends ParsingConverter<String> {
        RepositoryUrl() {
            super(text -> Values.parseRepositoryUrl(text, Path.of("")));
        }
    }

    /** Parses an element of a user's repositories. */
    public static final class GrantedRepository extends ParsingConverter<String> {
        GrantedRepository() {
            super(User::parseRepository);
        }
    }

    public static final class SandboxVariable extends ParsingConverter<String> {
        SandboxVariable() {
            super(SandboxConfig::parseVariable);
        }
    }
}
