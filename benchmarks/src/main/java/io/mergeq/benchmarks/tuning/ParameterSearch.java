package io.mergeq.benchmarks.tuning;

import io.mergeq.simulator.workload.Workload;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;

/**
 * Tunes the parameters by stochastic gradient descent with simultaneous perturbations (SPSA).
 *
 * <p>Each step simulates one new workload twice, with every feature weight, and the logarithm of every other parameter, moved up or down at random, and
 * then the opposite way. The difference in {@link Trial#computeLoss} updates all parameters. The result is the mean of
 * the last third of the steps. Confirm it with {@link ParameterComparison} on other seeds.
 */
@CommandLine.Command(name = "planner-tune", mixinStandardHelpOptions = true)
public final class ParameterSearch implements Runnable {
    private static final double DEFAULT_PERTURBATION = 0.3;
    private static final double WEIGHT_PERTURBATION = 0.16;

    /** The perturbations of the parameters to which the policy is most sensitive.  */
    private static final Map<String, Double> PERTURBATIONS = Map.of(
            "tailStart",
            0.07,
            "pathExponent",
            0.12,
            "probeWeight",
            0.25,
            "informationLookahead",
            0.25,
            "backlogStart",
            0.25);

    /** These parameters trade latency against something that the loss does not measure well. */
    private static final Set<String> FIXED_NAMES = Set.of(
            "minSlotPrice",
            "maxFalseRejectionProbability",
            "maxLateFalseRejectionProbability",
            "namedTestRejectionShare",
            "unmaskedShare",
            "maxIntermittentOdds",
            "intermittentPrior",
            "intermittentGain",
            "timingExponent",
            "maxVerdictDelay",
            "grouping_overloadThreshold",
            "grouping_backlogThreshold",
            "grouping_maxWorkShare",
            "grouping_verdictPriority",
            "grouping_verdictRisk",
            "grouping_flakeRate",
            "grouping_intermittentRate");

    /** Keeps one divergent run from undoing many steps. */
    private static final double MAX_LOSS_DIFFERENCE = 0.1;

    @CommandLine.Option(names = "--start", description = "Overrides of the initial values, such as tailRate=5.")
    private String start = ParameterValues.DEFAULT;

    @CommandLine.Option(names = "--steps", description = "Default: ${DEFAULT-VALUE}.")
    private int stepCount = 10_000;

    @CommandLine.Option(names = "--learning-rate", description = "Default: ${DEFAULT-VALUE}.")
    private double learningRate = 0.2;

    @CommandLine.Option(
            names = "--max-latency-min",
            description = "A run with a longer latency ends, and loses its pair. Default: ${DEFAULT-VALUE}.")
    private double maxLatencyMin = 180;

    @CommandLine.Option(names = "--grouping", description = "Tunes the parameters for overload instead of the others.")
    private boolean tunesGrouping;

    @CommandLine.Mixin
    private TrialOptions options = new TrialOptions();

    private final Map<String, Double> values = new LinkedHashMap<>();
    private final Map<String, Double> sums = new LinkedHashMap<>();
    private int completedCount;
    private int averagedCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ParameterSearch()).execute(arguments));
    }

    @Override
    public void run() {
        values.putAll(ParameterValues.toMap(ParameterValues.parseOverrides(start)));
        new ForkJoinPool(options.threadCount)
                .submit(() -> IntStream.range(0, stepCount).parallel().forEach(this::runStep))
                .join();
        System.out.println(sums.entrySet().stream()
                .map(entry -> String.format(Locale.ROOT, "%s=%.3g", entry.getKey(), entry.getValue() / averagedCount))
                .collect(Collectors.joining(",")));
    }

    private void runStep(int stepIndex) {
        SplittableRandom random = new SplittableRandom(stepIndex);
        Workload workload =
                options.generateWorkload(options.profiles.get(random.nextInt(options.profiles.size())), stepIndex);
        Map<String, Double> center = copyValues();
        Map<String, Double> direction = new LinkedHashMap<>(center);
        direction.keySet().removeAll(FIXED_NAMES);
        direction.keySet().removeIf(name -> name.startsWith(ParameterValues.GROUPING_PREFIX) != tunesGrouping);
        direction.replaceAll((name, unused) -> (random.nextBoolean() ? 1 : -1)
                * PERTURBATIONS.getOrDefault(
                        name, ParameterValues.isFeatureWeight(name) ? WEIGHT_PERTURBATION : DEFAULT_PERTURBATION));
        double difference =
                (computeLoss(workload, center, direction, 1) - computeLoss(workload, center, direction, -1)) / 2;
        applyStep(direction, -learningRate * MAX_LOSS_DIFFERENCE * Math.tanh(difference / MAX_LOSS_DIFFERENCE));
    }

    private double computeLoss(
            Workload workload, Map<String, Double> center, Map<String, Double> direction, double distance) {
        Map<String, Double> point = new LinkedHashMap<>(center);
        moveValues(point, direction, distance);
        try {
            return Trial.runWorkload(workload, ParameterValues.fromMap(point), maxLatencyMin)
                    .computeLoss();
        } catch (Trial.LatencyLimitException e) {
            return Double.MAX_VALUE;
        }
    }

    private synchronized Map<String, Double> copyValues() {
        return new LinkedHashMap<>(values);
    }

    private synchronized void applyStep(Map<String, Double> direction, double distance) {
        moveValues(values, direction, distance);
        if (++completedCount > stepCount * 2 / 3) {
            averagedCount++;
            values.forEach((name, value) -> sums.merge(name, value, Double::sum));
        }
        System.err.printf(Locale.ROOT, "\r%d of %d steps ", completedCount, stepCount);
    }

    private static void moveValues(Map<String, Double> point, Map<String, Double> direction, double distance) {
        point.replaceAll((name, value) -> {
            double step = distance * direction.getOrDefault(name, 0.0);
            return ParameterValues.isFeatureWeight(name) ? value + step : value * Math.exp(step);
        });
    }
}
