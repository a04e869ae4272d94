package io.mergeq.benchmarks.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The metric {@code mergeq_command_seconds}, summed over the coordinators at {@code urls}. */
record CommandTimes(List<URI> urls, Map<Series, Double> values) {
    private static final Pattern SAMPLE = Pattern.compile(
            "mergeq_command_seconds_(count|sum|bucket)\\{cascade=\"(\\w+)\",type=\"(\\w+)\"(?:,le=\"0.002\")?} (\\S+)");

    record Series(String command, String suffix) {}

    static CommandTimes readMetrics(List<URI> urls) {
        Map<Series, Double> values = new HashMap<>();
        for (URI url : urls) {
            try {
                SAMPLE.matcher(Resources.toString(url.resolve("/metrics").toURL(), UTF_8))
                        .results()
                        .forEach(match -> values.merge(
                                new Series(
                                        match.group(3) + (match.group(2).equals("true") ? " (cascade)" : ""),
                                        match.group(1)),
                                Double.parseDouble(match.group(4)),
                                Double::sum));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the metrics of " + url, e);
            }
        }
        return new CommandTimes(urls, values);
    }

    /** Describes each type of command that was applied from this reading until now. */
    List<String> describeCommandsSince() {
        CommandTimes increase = readMetrics(urls);
        values.forEach((series, value) -> increase.values.merge(series, -value, Double::sum));
        return increase.values.keySet().stream()
                .map(Series::command)
                .distinct()
                .sorted()
                .filter(command -> increase.getValue(command, "count") > 0)
                .map(increase::describeCommand)
                .toList();
    }

    private String describeCommand(String command) {
        double count = getValue(command, "count");
        return String.format(
                Locale.ROOT,
                "%s: mean %.3f ms, %.0f of %.0f over 2 ms",
                command,
                1_000 * getValue(command, "sum") / count,
                count - getValue(command, "bucket"),
                count);
    }

    private double getValue(String command, String suffix) {
        return values.getOrDefault(new Series(command, suffix), 0.0);
    }
}
