package io.mergeq.benchmarks.limits;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine;

/** Runs the load of each seed in its own JVM with a coordinator's heap. It exits with status 1 if a heap fills or a step is too slow. */
@CommandLine.Command(name = "limit-search", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LimitSearch implements Callable<Integer> {
    private static final List<String> JVM_OPTIONS =
            List.of("-Xmx2g", "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError");

    @CommandLine.Parameters(arity = "1..*", paramLabel = "SEED", description = "The seeds, such as $(seq 100).")
    private List<Long> seeds = List.of();

    @CommandLine.Option(names = "--jobs", description = "The number of seeds that run at once.")
    private int jobCount = 2;

    @CommandLine.Option(names = "--limit-s", description = "The greatest CPU time of one step.")
    private double limitS = 2;

    @CommandLine.Option(
            names = "--operation-s",
            description = "The time after which an operation applies no further entries.")
    private double operationTimeoutS = 2;

    @CommandLine.Option(names = "--in-process", description = "Runs the seeds in this JVM, as a profiler needs.")
    private boolean isInProcess;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LimitSearch()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        ExecutorService executor = Executors.newFixedThreadPool(isInProcess ? 1 : jobCount);
        List<Future<Boolean>> results = new ArrayList<>();
        seeds.forEach(seed -> results.add(executor.submit(() -> isInProcess ? runSeed(seed) : forkSeed(seed))));
        executor.shutdown();
        List<Long> failedSeeds = new ArrayList<>();
        for (int index = 0; index < seeds.size(); index++) {
            if (!results.get(index).get()) {
                failedSeeds.add(seeds.get(index));
            }
        }
        if (!isInProcess) {
            System.out.println(failedSeeds.size() + " of " + seeds.size() + " seeds failed: " + failedSeeds);
        }
        return failedSeeds.isEmpty() ? 0 : 1;
    }

    private boolean runSeed(long seed) {
        LoadShape shape = LoadShape.drawShape(seed);
        System.out.println("seed " + seed + ": " + shape);
        try (StepMonitor monitor = new StepMonitor(limitS)) {
            ShapeRun run = new ShapeRun(seed, shape, monitor, operationTimeoutS);
            long heapBytes = run.runOperations();
            System.out.println("  " + (monitor.isWithinLimit() ? "passed" : "FAILED") + ": " + run.getSubmittedCount()
                    + " changes, live heap " + heapBytes / 1_000_000 + " MB, slowest step "
                    + monitor.describeSlowestStep());
            return monitor.isWithinLimit();
        }
    }

    private boolean forkSeed(long seed) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), LimitSearch.class.getName()));
        command.addAll(List.of("--in-process", "--limit-s=" + limitS, "--operation-s=" + operationTimeoutS, "" + seed));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        System.out.print(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
        return process.waitFor() == 0;
    }
}
