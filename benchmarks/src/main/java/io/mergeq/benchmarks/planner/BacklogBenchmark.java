package io.mergeq.benchmarks.planner;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.planner.Policy;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import picocli.CommandLine;

/** How long planning takes, and the live heap, with 10,000 pending changes on many targets and on one. */
@CommandLine.Command(name = "planner-backlog", mixinStandardHelpOptions = true)
public final class BacklogBenchmark implements Runnable {
    private static final int TARGET_COUNT = 5_000;

    @CommandLine.Option(names = "--policy", description = "Default: ${DEFAULT-VALUE}.")
    private String policyName = Policy.DEFAULT.toString();

    @CommandLine.Option(names = "--results", description = "Build results per queue. Default: ${DEFAULT-VALUE}.")
    private int resultCount = 2_000;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BacklogBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        Random random = new Random(1);
        measureQueue("10000-pending", 10_000, () -> List.of(drawTarget(random), drawTarget(random)));
        measureQueue("4000-on-one-target", 4_000, () -> List.of(ChangeSpec.ALL_TARGETS));
        measureQueue("10000-on-one-target", 10_000, () -> List.of(ChangeSpec.ALL_TARGETS));
    }

    private void measureQueue(String label, int changeCount, Supplier<List<String>> targets) {
        BacklogRun run = new BacklogRun(policyName);
        run.submitChanges(changeCount, targets);
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        System.out.println(label + " live heap: " + memory.getHeapMemoryUsage().getUsed() / 1_000_000 + " MB");
        run.finishBuilds(resultCount);
        run.getTimes().printSummary(label);
    }

    /** The busiest target is drawn 70 times as often as the mean. */
    private static String drawTarget(Random random) {
        return "target-" + (int) (TARGET_COUNT * Math.pow(random.nextDouble(), 2));
    }
}
