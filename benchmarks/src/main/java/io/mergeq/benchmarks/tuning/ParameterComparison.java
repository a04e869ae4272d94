package io.mergeq.benchmarks.tuning;

import io.mergeq.simulator.metrics.Metrics;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.TDistribution;
import org.apache.commons.math3.stat.descriptive.SummaryStatistics;
import picocli.CommandLine;

/** Runs variants of the parameters on the same workloads, and compares each with the first. */
@CommandLine.Command(name = "planner-compare", mixinStandardHelpOptions = true)
public final class ParameterComparison implements Runnable {
    @CommandLine.Parameters(
            paramLabel = "VARIANT",
            arity = "1..*",
            description = "default, or overrides such as tailRate=5,grouping_holdBlame=0.3.")
    private List<String> variants = List.of();

    @CommandLine.Option(names = "--seed-count", description = "Seeds per profile. Default: ${DEFAULT-VALUE}.")
    private int seedCount = 8;

    @CommandLine.Mixin
    private TrialOptions options = new TrialOptions();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ParameterComparison()).execute(arguments));
    }

    @Override
    public void run() {
        List<ParameterValues.Parameters> parameters =
                variants.stream().map(ParameterValues::parseOverrides).toList();
        ExecutorService executor = Executors.newFixedThreadPool(options.threadCount);
        try {
            List<List<CompletableFuture<Trial>>> trials = parameters.stream()
                    .map(variant -> startTrials(variant, executor))
                    .toList();
            for (int index = 0; index < variants.size(); index++) {
                System.out.println(variants.get(index));
                printComparison(awaitTrials(trials.get(0)), awaitTrials(trials.get(index)));
            }
        } finally {
            executor.shutdownNow();
        }
    }

    /** Returns the geometric mean of the paired ratios of {@code metric}, and its 95% confidence interval. */
    static <T> String formatChange(List<T> references, List<T> trials, ToDoubleFunction<T> metric) {
        SummaryStatistics logRatios = new SummaryStatistics();
        for (int index = 0; index < trials.size(); index++) {
            logRatios.addValue(
                    Math.log(metric.applyAsDouble(trials.get(index)) / metric.applyAsDouble(references.get(index))));
        }
        double margin = trials.size() < 2
                ? Double.POSITIVE_INFINITY
                : new TDistribution(trials.size() - 1).inverseCumulativeProbability(0.975)
                        * logRatios.getStandardDeviation()
                        / Math.sqrt(trials.size());
        double mean = logRatios.getMean();
        return String.format(
                Locale.ROOT,
                "%+.1f%% (%+.1f to %+.1f)",
                100 * Math.expm1(mean),
                100 * Math.expm1(mean - margin),
                100 * Math.expm1(mean + margin));
    }

    private List<CompletableFuture<Trial>> startTrials(
            ParameterValues.Parameters parameters, ExecutorService executor) {
        return options.profiles.stream()
                .flatMap(profile -> IntStream.range(0, seedCount)
                        .mapToObj(seedIndex -> CompletableFuture.supplyAsync(
                                () -> Trial.runWorkload(
                                        options.generateWorkload(profile, seedIndex),
                                        parameters,
                                        Double.POSITIVE_INFINITY),
                                executor)))
                .toList();
    }

    private static List<Trial> awaitTrials(List<CompletableFuture<Trial>> trials) {
        return trials.stream().map(CompletableFuture::join).toList();
    }

    private void printComparison(List<Trial> references, List<Trial> trials) {
        for (int start = 0; start < trials.size(); start += seedCount) {
            printRow(
                    options.profiles.get(start / seedCount),
                    references.subList(start, start + seedCount),
                    trials.subList(start, start + seedCount));
        }
        printRow("all", references, trials);
    }

    private static void printRow(String label, List<Trial> references, List<Trial> trials) {
        Metrics medians =
                Metrics.computeMedians(trials.stream().map(Trial::metrics).toList());
        System.out.printf(
                Locale.ROOT,
                "  %-14s p50 %5.1f  p99 %5.1f  build minutes %4.1f  false rejections %d  p99 %s  tail %s%n",
                label,
                medians.p50Min(),
                medians.p99Min(),
                medians.buildMinutesPerChange(),
                medians.falseRejections(),
                formatChange(
                        references,
                        trials,
                        trial -> Objects.requireNonNull(trial.metrics().p99Min())),
                formatChange(references, trials, Trial::tailMin));
    }
}
