package io.mergeq.benchmarks.planner;

import com.google.common.math.Quantiles;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadControl;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The simulated land latency of changes that are urgent from their submission, relative to the duration of their builds. */
@Command(name = "urgency", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class UrgencyBenchmark implements Runnable {
    @Option(names = "--profile", description = "The workload profile.")
    private String profile = "peak";

    @Option(names = "--seeds", split = ",", description = "The workload seeds.")
    private List<Long> seeds = List.of(101L, 102L, 103L);

    @Option(names = "--interval", description = "One in this many changes is urgent.")
    private int interval = 200;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new UrgencyBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        seeds.parallelStream().map(this::runSeed).forEachOrdered(System.out::println);
    }

    private String runSeed(long seed) {
        Workload workload =
                WorkloadGenerator.generateWorkload(Profile.parseName(profile).getDescription(), seed);
        Map<String, WorkloadChange> urgentChanges = new LinkedHashMap<>();
        for (int index = interval; index < workload.changes().size(); index += interval) {
            WorkloadChange change = workload.changes().get(index);
            if (change.submitS() >= workload.header().warmupS()) {
                urgentChanges.put(change.id(), change);
            }
        }
        List<WorkloadControl> controls = urgentChanges.values().stream()
                .map(change -> new WorkloadControl(change.submitS(), "urgent", change.id()))
                .toList();
        List<Double> ratios = new ArrayList<>();
        Metrics metrics = Simulator.runWorkload(
                new Workload(workload.header().withControls(controls), workload.changes()),
                queue -> Policy.DEFAULT.createPlanner(queue, List.of()),
                transition -> addRatios(transition, urgentChanges, ratios));
        Map<Integer, Double> percentiles =
                Quantiles.percentiles().indexes(50, 90, 100).compute(ratios);
        return String.format(
                Locale.ROOT,
                "seed %d: %d of %d urgent changes landed after p50 %.2f, p90 %.2f, at most %.2f build durations; %s",
                seed,
                ratios.size(),
                controls.size(),
                percentiles.get(50),
                percentiles.get(90),
                percentiles.get(100),
                metrics);
    }

    private static void addRatios(
            Transition transition, Map<String, WorkloadChange> urgentChanges, List<Double> ratios) {
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.ChangeResolved resolved
                    && resolved.outcome().isLanded()) {
                WorkloadChange change =
                        urgentChanges.get(resolved.outcome().spec().id().value());
                if (change != null) {
                    ratios.add((transition.timeMs() / 1000.0 - change.submitS())
                            / change.simulation().durationS());
                }
            }
        }
    }
}
