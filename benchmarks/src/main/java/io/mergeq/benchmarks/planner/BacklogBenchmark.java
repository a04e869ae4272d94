package io.mergeq.benchmarks.planner;

import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.planner.Policy;
import java.util.List;
import java.util.Random;
import picocli.CommandLine;

/** How long each step holds the state thread with 10,000 pending changes, and with 1,000 that all conflict. */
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
        BacklogRun backlog = new BacklogRun(policyName);
        backlog.submitChanges(10_000, () -> List.of(drawTarget(random), drawTarget(random)));
        backlog.finishBuilds(resultCount);
        backlog.getTimes().printSummary("10000-pending");

        BacklogRun clique = new BacklogRun(policyName);
        clique.submitChanges(1_000, () -> List.of(ChangeSpec.ALL_TARGETS));
        clique.finishBuilds(resultCount);
        clique.getTimes().printSummary("1000-conflicting");
    }

    /** The busiest target is drawn 70 times as often as the mean. */
    private static String drawTarget(Random random) {
        return "target-" + (int) (TARGET_COUNT * Math.pow(random.nextDouble(), 2));
    }
}
