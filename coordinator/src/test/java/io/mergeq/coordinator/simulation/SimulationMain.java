package io.mergeq.coordinator.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** The entry point of {@code tools/simulate-faults}. It stops at the first failed seed. */
final class SimulationMain {
    private SimulationMain() {}

    public static void main(String[] arguments) {
        List<String> options = new ArrayList<>(List.of(arguments));
        SimulationMode mode = options.remove("--jobs")
                ? SimulationMode.JOBS
                : options.remove("--git") ? SimulationMode.GIT : SimulationMode.NO_REPOSITORY;
        if (!String.join(" ", options).matches("(--(seed|count) \\d{1,9})?")) {
            System.err.println("usage: tools/simulate-faults [--git | --jobs] [--count SEED_COUNT | --seed SEED]");
            System.exit(2);
        }
        int value = options.isEmpty() ? 10_000 : Integer.parseInt(options.get(1));
        List<Simulation.Result> results = options.contains("--seed")
                ? List.of(Simulation.runSeed(value, mode, System.out::println))
                : runSeeds(value, mode);
        System.out.printf(
                Locale.ROOT,
                "%,d seeds passed: %,d events, %,d builds, %,d landed changes, log hash %016x%n",
                results.size(),
                results.stream().mapToLong(Simulation.Result::eventCount).sum(),
                results.stream().mapToLong(Simulation.Result::buildCount).sum(),
                results.stream().mapToLong(Simulation.Result::landedCount).sum(),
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
