package io.mergeq.cli.simulation;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Parses the values of {@code --seeds}: single seeds and inclusive ranges. */
final class SeedRanges {
    private static final int MAX_RANGE_SIZE = 10_000;
    private static final Pattern RANGE = Pattern.compile("(\\d{1,18})(?:-(\\d{1,18}))?");

    private SeedRanges() {}

    static List<Long> parseSeeds(List<String> ranges) {
        return ranges.stream()
                .flatMapToLong(SeedRanges::parseRange)
                .distinct()
                .boxed()
                .toList();
    }

    private static LongStream parseRange(String text) {
        Matcher matcher = RANGE.matcher(text.strip());
        if (matcher.matches()) {
            long first = Long.parseLong(matcher.group(1));
            long last = matcher.group(2) == null ? first : Long.parseLong(matcher.group(2));
            if (first <= last && last - first < MAX_RANGE_SIZE) {
                return LongStream.rangeClosed(first, last);
            }
        }
        throw new CommandException(
                ExitStatus.USAGE_ERROR,
                "--seeds: expected a seed or an ascending range of at most %d seeds, such as 1-10, got '%s'"
                        .formatted(MAX_RANGE_SIZE, text));
    }
}
