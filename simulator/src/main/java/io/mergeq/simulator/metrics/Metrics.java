package io.mergeq.simulator.metrics;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The result of running a workload. Latencies are nearest-rank percentiles in minutes over the changes submitted after
 * the warm-up, and null if there is no such change. Fractional values are rounded to two decimals.
 *
 * @param smallQueueP99Min {@code p99Min} of the queues that have under 1% of the changes
 * @param normalPriorityP99Min {@code p99Min} without the changes of low priority
 * @param failP95Min the 95th percentile of the time from submission to failure
 * @param falseRejections the failed changes that have no active defect on the mainline and whose parent, if any, landed
 * @param intermittentLanded the landed changes that have an intermittent defect
 * @param guardActivations the changes for which the progress guard had to overrule the policy
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.ALWAYS)
public record Metrics(
        int changes,
        int landed,
        int failed,
        int cancelled,
        @Nullable Double p50Min,
        @Nullable Double p95Min,
        @Nullable Double p99Min,
        @Nullable Double smallQueueP99Min,
        @Nullable Double normalPriorityP99Min,
        @Nullable Double maxMin,
        @Nullable Double failP95Min,
        int falseRejections,
        int intermittentLanded,
        double buildsPerChange,
        double buildMinutesPerChange,
        int maxActiveBuilds,
        int guardActivations) {

    /** Returns the median of each metric over {@code runs}, which must not be empty. Counts are rounded up. */
    public static Metrics computeMedians(List<Metrics> runs) {
        return new Metrics(
                computeMedianCount(runs, Metrics::changes),
                computeMedianCount(runs, Metrics::landed),
                computeMedianCount(runs, Metrics::failed),
                computeMedianCount(runs, Metrics::cancelled),
                computeMedian(runs, Metrics::p50Min),
                computeMedian(runs, Metrics::p95Min),
                computeMedian(runs, Metrics::p99Min),
                computeMedian(runs, Metrics::smallQueueP99Min),
                computeMedian(runs, Metrics::normalPriorityP99Min),
                computeMedian(runs, Metrics::maxMin),
                computeMedian(runs, Metrics::failP95Min),
                computeMedianCount(runs, Metrics::falseRejections),
                computeMedianCount(runs, Metrics::intermittentLanded),
                Objects.requireNonNull(computeMedian(runs, Metrics::buildsPerChange)),
                Objects.requireNonNull(computeMedian(runs, Metrics::buildMinutesPerChange)),
                computeMedianCount(runs, Metrics::maxActiveBuilds),
                computeMedianCount(runs, Metrics::guardActivations));
    }

    static double roundValue(double value) {
        return new BigDecimal(value).setScale(2, RoundingMode.HALF_EVEN).doubleValue();
    }

    private static int computeMedianCount(List<Metrics> runs, Function<Metrics, @Nullable Number> metric) {
        return (int) Math.ceil(Objects.requireNonNull(computeMedian(runs, metric)));
    }

    private static @Nullable Double computeMedian(List<Metrics> runs, Function<Metrics, @Nullable Number> metric) {
        double[] values = runs.stream()
                .map(metric)
                .filter(Objects::nonNull)
                .mapToDouble(Number::doubleValue)
                .sorted()
                .toArray();
        return values.length == 0
                ? null
                : roundValue((values[(values.length - 1) / 2] + values[values.length / 2]) / 2);
    }
}
