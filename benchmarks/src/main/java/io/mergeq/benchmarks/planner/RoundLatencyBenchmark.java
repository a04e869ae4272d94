package io.mergeq.benchmarks.planner;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;

/**
 * Times every round of all queues of a simulation, from a cold JVM. A round's time includes every {@link Planner#observeTransition} since
 * the previous round.
 */
@CommandLine.Command(name = "planner-rounds", mixinStandardHelpOptions = true)
public final class RoundLatencyBenchmark implements Runnable {
    @CommandLine.Parameters(paramLabel = "FILE", description = "A workload file.")
    private Path workloadFile = Path.of("");

    @CommandLine.Option(names = "--policy", description = "Default: ${DEFAULT-VALUE}.")
    private String policyName = Policy.DEFAULT.toString();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new RoundLatencyBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        Policy policy = SyntheticQueue.requirePolicy(policyName);
        StepTimes times = new StepTimes();
        Simulator.runDecoratedPlanner(
                WorkloadFile.readWorkload(workloadFile),
                queue -> policy.createPlanner(queue, List.of()),
                planner -> new TimedPlanner(planner, times));
        times.printSummary(workloadFile.getFileName() + " " + policy);
    }

    private static final class TimedPlanner implements Planner {
        private final Planner planner;
        private final StepTimes times;
        private long observationNs;

        TimedPlanner(Planner planner, StepTimes times) {
            this.planner = planner;
            this.times = times;
        }

        @Override
        public void observeTransition(Transition transition) {
            long startNs = System.nanoTime();
            planner.observeTransition(transition);
            observationNs += System.nanoTime() - startNs;
        }

        @Override
        public List<Command> planRound(long nowMs) {
            long startNs = System.nanoTime();
            List<Command> commands = planner.planRound(nowMs);
            times.recordDuration("round", observationNs + System.nanoTime() - startNs);
            observationNs = 0;
            return commands;
        }

        @Override
        public long getNextRoundAtMs() {
            return planner.getNextRoundAtMs();
        }

        @Override
        public double getLandProbability(PendingChange change) {
            return planner.getLandProbability(change);
        }
    }
}
