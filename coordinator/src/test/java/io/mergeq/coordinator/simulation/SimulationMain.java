package io.mergeq.coordinator.simulation;

import io.mergeq.api.ApiJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The entry point of {@code tools/simulate-faults}. It stops at the first failed seed. */
final class SimulationMain {
    private SimulationMain() {}

    public static void main(String[] arguments) {
        List<String> options = new ArrayList<>(List.of(arguments));
        SimulationMode mode = Stream.of(SimulationMode.values())
                .filter(candidate -> options.remove("--" + ApiJson.formatEnum(candidate)))
                .findFirst()
                .orElse(SimulationMode.NO_REPOSITORY);
        if (!String.join(" ", options).matches("(--(seed|count) \\d{1,9})?")) {
            System.err.println(
                    "usage: tools/simulate-faults [--git | --jobs | --queues] [--count SEED_COUNT | --seed SEED]");
            System.exit(2);
        }
        int value = options.isEmpty() ? 10_000 : Integer.parseInt(options.get(1));
        List<Simulation.Result> results = options.contains("--seed")
                ? List.of(Simulation.runSeed(value, mode, System.out::println))
                : runSeeds(value, mode);
        System.out.printf(
                Locale.ROOT,
                "%,d seeds passed: %,d events, %,d builds (%,d skip targets), %,d landed changes (%,d from groups), log hash %016x%n",
                results.size(),
                results.stream().mapToLong(Simulation.Result::eventCount).sum(),
                results.stream().mapToLong(Simulation.Result::buildCount).sum(),
                results.stream()
                        .mapToLong(Simulation.Result::skippingBuildCount)
                        .sum(),
                results.stream().mapToLong(Simulation.Result::landedCount).sum(),
                results.stream().mapToLong(Simulation.Result::groupLandedCount).sum(),
                results.stream().mapToLong(Simulation.Result::logHash).sum());
    }

    /** Runs seeds 1 to {@code seedCount} on all cores, starting them in ascending order. */
    static List<Simulation.Result> runSeeds(int seedCount, SimulationMode mode) {
        AtomicLong lastSeed = new AtomicLong();
        return IntStream.range(0, seedCount)
                .parallel()
                .mapToObj(unused -> Simulation.runSeed(lastSeed.incrementAndGet(), mode, line -> {}))
                .toList();
    }
}
