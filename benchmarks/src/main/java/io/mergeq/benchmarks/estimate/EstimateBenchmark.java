package io.mergeq.benchmarks.estimate;

import com.google.common.math.Quantiles;
import io.mergeq.benchmarks.estimate.EstimateRun.Observation;
import io.mergeq.planner.estimate.LandEstimate;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares estimated with actual land times in the simulator. */
@Command(name = "estimate-error", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class EstimateBenchmark implements Runnable {
    @Option(names = "--profiles", split = ",", description = "The workload profiles.")
    private List<String> profiles = List.of("peak");

    @Option(names = "--seeds", split = ",", description = "The workload seeds.")
    private List<Long> seeds = List.of(101L, 102L, 103L);

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new EstimateBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        System.out.println(
                "Errors are relative to the actual latency. The constant is the run's median latency, known in hindsight.");
        for (String profile : profiles) {
            List<EstimateRun> runs = seeds.parallelStream()
                    .map(seed -> EstimateRun.runWorkload(WorkloadGenerator.generateWorkload(
                            Profile.parseName(profile).getDescription(), seed)))
                    .toList();
            System.out.printf(
                    "%n%s%nage  changes  median error  p90 error  median bias  in p10-p90  constant: median error  p90 error%n",
                    profile);
            EstimateRun.AGES_MINUTES.forEach(ageMinutes -> printErrors(runs, ageMinutes));
        }
    }

    private static void printErrors(List<EstimateRun> runs, int ageMinutes) {
        List<Double> errors = new ArrayList<>();
        List<Double> constantErrors = new ArrayList<>();
        int coveredCount = 0;
        for (EstimateRun run : runs) {
            double medianMs = Quantiles.median()
                    .compute(run.listObservations(0).stream()
                            .map(Observation::latencyMs)
                            .toList());
            double constantMs = Math.max(medianMs, ageMinutes * 60_000.0);
            for (Observation observation : run.listObservations(ageMinutes)) {
                LandEstimate estimate = observation.estimate();
                long landedAtMs = observation.landedAtMs();
                errors.add(100.0 * (estimate.medianAtMs() - landedAtMs) / observation.latencyMs());
                constantErrors.add(100 * Math.abs(constantMs / observation.latencyMs() - 1));
                coveredCount += estimate.p10AtMs() <= landedAtMs && landedAtMs <= estimate.p90AtMs() ? 1 : 0;
            }
        }
        if (!errors.isEmpty()) {
            List<Double> absoluteErrors = errors.stream().map(Math::abs).toList();
            System.out.printf(
                    "%2dm %8d %12.1f%% %9.1f%% %+11.1f%% %10.1f%% %22.1f%% %9.1f%%%n",
                    ageMinutes,
                    errors.size(),
                    Quantiles.median().compute(absoluteErrors),
                    Quantiles.percentiles().index(90).compute(absoluteErrors),
                    Quantiles.median().compute(errors),
                    100.0 * coveredCount / errors.size(),
                    Quantiles.median().compute(constantErrors),
                    Quantiles.percentiles().index(90).compute(constantErrors));
        }
    }
}
