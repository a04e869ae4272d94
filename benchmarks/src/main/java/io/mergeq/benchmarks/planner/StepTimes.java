package io.mergeq.benchmarks.planner;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** The durations of the steps that run on the state thread, by step name. */
final class StepTimes {
    private final Map<String, LongArrayList> durationsNsByStep = new LinkedHashMap<>();

    void recordDuration(String step, long durationNs) {
        durationsNsByStep.computeIfAbsent(step, unused -> new LongArrayList()).add(durationNs);
    }

    <T> T measureStep(String step, Supplier<T> action) {
        long startNs = System.nanoTime();
        T result = action.get();
        recordDuration(step, System.nanoTime() - startNs);
        return result;
    }

    /** Applies {@code command}, which must be accepted. */
    void measureCommand(String step, QueueStateMachine machine, Command command) {
        Transition transition = measureStep(step, () -> machine.applyCommand(0, command));
        if (transition.rejection() != null) {
            throw new IllegalStateException(command + " was rejected: " + transition.rejection());
        }
    }

    void printSummary(String label) {
        durationsNsByStep.forEach((step, durationsNs) -> {
            long[] sortedNs = durationsNs.longStream().sorted().toArray();
            System.out.printf(
                    Locale.ROOT,
                    "%s %s: count %d, p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms, max %.1f ms, total %.2f s%n",
                    label,
                    step,
                    sortedNs.length,
                    sortedNs[sortedNs.length / 2] / 1e6,
                    sortedNs[(int) (0.99 * sortedNs.length)] / 1e6,
                    sortedNs[(int) (0.999 * sortedNs.length)] / 1e6,
                    sortedNs[sortedNs.length - 1] / 1e6,
                    durationsNs.longStream().sum() / 1e9);
        });
    }
}
