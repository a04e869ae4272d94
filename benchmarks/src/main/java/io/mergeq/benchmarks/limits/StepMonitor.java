package io.mergeq.benchmarks.limits;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Measures the CPU time of the steps of the thread that creates it, and prints the most frequent stacks of a slow one. */
final class StepMonitor implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MS = 50;
    private static final int FRAME_COUNT = 9;
    private static final int STACK_COUNT = 2;

    /** A step that has used this multiple of the limit ends the process, because it may not end for hours. */
    private static final int ABORT_FACTOR = 10;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Thread thread = Thread.currentThread();
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    private final Multiset<String> stacks = HashMultiset.create();
    private final double limitS;

    private String operation = "";
    private double startS = Double.NaN;
    private double operationMaxS;
    private double maxS;
    private String slowestOperation = "";

    StepMonitor(double limitS) {
        this.limitS = limitS;
        var unused = sampler.scheduleWithFixedDelay(this::sampleStack, 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    synchronized void startOperation(String name) {
        operation = name;
        operationMaxS = 0;
    }

    /** Runs {@code step}, during which the coordinator's thread would serve no other queue. */
    void measureStep(Runnable step) {
        startStep();
        step.run();
        endStep();
    }

    synchronized boolean isWithinLimit() {
        return maxS <= limitS;
    }

    synchronized String describeSlowestStep() {
        return String.format(Locale.ROOT, "%.2f s in %s", maxS, slowestOperation);
    }

    @Override
    public void close() {
        sampler.shutdownNow();
    }

    private synchronized void startStep() {
        stacks.clear();
        startS = readCpuTimeS();
    }

    private synchronized void endStep() {
        double durationS = readCpuTimeS() - startS;
        startS = Double.NaN;
        if (durationS > limitS && durationS > 2 * operationMaxS) {
            printStacks(durationS);
        }
        operationMaxS = durationS > limitS ? Math.max(operationMaxS, durationS) : operationMaxS;
        if (durationS > maxS) {
            maxS = durationS;
            slowestOperation = operation;
        }
    }

    private synchronized void sampleStack() {
        double durationS = readCpuTimeS() - startS;
        if (durationS > SAMPLE_INTERVAL_MS / 1e3) {
            stacks.add(Stream.of(thread.getStackTrace())
                    .filter(frame -> frame.getClassName().startsWith("io.mergeq."))
                    .filter(frame -> !frame.getMethodName().startsWith("lambda$")
                            && !frame.getClassName().contains("$$Lambda"))
                    .skip(1)
                    .limit(FRAME_COUNT)
                    .map(frame -> frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
                    .collect(Collectors.joining(" < ")));
        }
        if (durationS > ABORT_FACTOR * limitS) {
            printStacks(durationS);
            System.out.println("  FAILED: aborted in " + operation);
            Runtime.getRuntime().halt(1);
        }
    }

    private void printStacks(double durationS) {
        System.out.printf(Locale.ROOT, "  %s: a step took %.1f s%n", operation, durationS);
        Multisets.copyHighestCountFirst(stacks).entrySet().stream()
                .limit(STACK_COUNT)
                .forEach(entry -> System.out.println(
                        "    " + 100 * entry.getCount() / stacks.size() + "% " + entry.getElement()));
    }

    private double readCpuTimeS() {
        return threads.getThreadCpuTime(thread.getId()) / 1e9;
    }
}
