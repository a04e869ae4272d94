package io.mergeq.testpool;

import com.google.common.util.concurrent.RateLimiter;
import io.mergeq.testreports.TestOutcome;
import io.mergeq.testreports.TestResult;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** Starts each class as soon as enough of {@code slotCount} slots are free, and prints the results to {@code output}. */
record TestPool(ClassRunner runner, int slotCount, PrintStream output) {
    private static final long BYTES_PER_SLOT = 2L << 30;

    /** A cluster uses several times its mean number of cores while its JVMs start. */
    private static final double INTEGRATION_STARTS_PER_SECOND = 0.4;

    /** Leaves a quarter of the cores free, for the tests that depend on timing. */
    static int computeSlotCount(int coreCount, long memoryBytes) {
        return (int) Math.max(1, Math.min(coreCount * 3 / 4, memoryBytes / BYTES_PER_SLOT));
    }

    /** Returns whether no test failed and each module ran one. Writes this run's durations to {@code newDurationFile}. */
    boolean runModules(List<TestModule> modules, Path durationFile, Path newDurationFile)
            throws IOException, InterruptedException, ExecutionException {
        List<TestClass> classes = new ArrayList<>();
        for (TestModule module : modules) {
            classes.addAll(module.listTestClasses());
        }
        output.printf("Running %d classes of %d modules in %d slots%n", classes.size(), modules.size(), slotCount);
        List<ClassResult> results = runClasses(classes, new ClassDurations(durationFile));
        ClassDurations.writeDurations(results, newDurationFile);

        List<String> problems = new ArrayList<>();
        results.stream()
                .flatMap(result -> result.listFailures().stream())
                .forEach(failure -> problems.add(
                        failure.name() + ": " + failure.message().strip().replaceAll("\\s+", " ")));
        modules.stream()
                .filter(module -> results.stream()
                        .filter(result -> result.testClass().module().equals(module))
                        .flatMap(result -> result.results().stream())
                        .allMatch(result -> result.outcome() == TestOutcome.SKIPPED))
                .forEach(module -> problems.add("the module " + module.getName() + " ran no test"));
        problems.forEach(problem -> output.println("FAILED " + problem));
        List<TestResult> tests =
                results.stream().flatMap(result -> result.results().stream()).toList();
        output.printf(
                "%d passed, %d failed, %d skipped%n",
                countTests(tests, TestOutcome.PASSED),
                countTests(tests, TestOutcome.FAILED),
                countTests(tests, TestOutcome.SKIPPED));
        return problems.isEmpty();
    }

    private List<ClassResult> runClasses(List<TestClass> classes, ClassDurations durations)
            throws InterruptedException, ExecutionException {
        Semaphore freeSlots = new Semaphore(slotCount);
        Queue<Map<String, String>> freePortRanges =
                PortRanges.createRanges(Math.max(1, slotCount / TestClass.MIN_SLOTS_PER_INTEGRATION_TEST));
        RateLimiter integrationStarts = RateLimiter.create(INTEGRATION_STARTS_PER_SECOND, Duration.ofMillis(1));
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            List<Future<ClassResult>> futures = new ArrayList<>();
            for (TestClass testClass : durations.sortLongestFirst(classes)) {
                int requiredCount = Math.min(slotCount, durations.getSlotCount(testClass));
                freeSlots.acquire(requiredCount);
                if (testClass.isIntegrationTest()) {
                    integrationStarts.acquire();
                }
                Map<String, String> portRange = testClass.isIntegrationTest() ? freePortRanges.remove() : Map.of();
                futures.add(threads.submit(() -> {
                    try {
                        ClassResult result = runner.runClass(testClass, portRange);
                        printResult(result);
                        return result;
                    } finally {
                        if (testClass.isIntegrationTest()) {
                            freePortRanges.add(portRange);
                        }
                        freeSlots.release(requiredCount);
                    }
                }));
            }
            List<ClassResult> results = new ArrayList<>();
            for (Future<ClassResult> future : futures) {
                results.add(future.get());
            }
            return results;
        } finally {
            threads.shutdownNow();
        }
    }

    private void printResult(ClassResult result) throws IOException {
        String text = "%4d s %4d tests  %s"
                .formatted(
                        result.duration().toSeconds(),
                        result.results().size(),
                        result.testClass().name());
        output.println(
                result.listFailures().isEmpty()
                        ? "ok     " + text
                        : "FAILED " + text + "\n" + runner.readFailureOutput(result.testClass()));
    }

    private static long countTests(List<TestResult> tests, TestOutcome outcome) {
        return tests.stream().filter(test -> test.outcome() == outcome).count();
    }
}
