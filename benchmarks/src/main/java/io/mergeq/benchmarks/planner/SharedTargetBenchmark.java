package io.mergeq.benchmarks.planner;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.state.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The heap and the time per command of the state machine alone, when every pending change shares one target and has a build. */
@CommandLine.Command(name = "shared-target", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class SharedTargetBenchmark implements Runnable {
    private static final SessionId SESSION = new SessionId("session");
    private static final double OMITTED_FRACTION = 0.02;

    @CommandLine.Option(names = "--pending", description = "The number of pending changes.")
    private int pendingCount = 10_000;

    @CommandLine.Option(names = "--shared-targets", description = "The number of targets that all changes share.")
    private int sharedTargetCount = 1;

    private final InMemoryChangeHistory history = new InMemoryChangeHistory();
    private final QueueStateMachine machine = new QueueStateMachine(history);
    private final StepTimes times = new StepTimes();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SharedTargetBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        machine.applyCommand(0, new Command.InitializeQueue(1));
        machine.applyCommand(0, new Command.OpenSession(SESSION, "worker", 1));
        machine.applyCommand(0, new Control.PauseLanding("benchmark", "admin"));
        Random random = new Random(1);
        List<ChangeId> omittedIds = new ArrayList<>();
        for (int index = 0; index < pendingCount; index++) {
            ChangeId id = submitAndBuildChange(index, omittedIds);
            if (random.nextDouble() < OMITTED_FRACTION) {
                omittedIds.add(id);
            }
        }
        System.gc();
        long heapBytes =
                Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();

        ClusterSnapshot snapshot = times.measureStep("snapshot", machine::createSnapshot);
        times.measureStep("restore", () -> QueueStateMachine.restoreSnapshot(snapshot, history));
        ChangeId lastId = submitAndBuildChange(pendingCount, omittedIds);
        applyCommand("move", new Control.SetChangeUrgent(lastId, true, "admin"));
        applyCommand("move", new Control.SetChangeUrgent(lastId, false, "admin"));
        omittedIds.forEach(id -> applyCommand("cancel", new Command.CancelChange(id, "admin", true)));
        applyCommand("land-all", new Control.ResumeLanding("admin"));

        times.printSummary(pendingCount + "-pending");
        System.out.printf(
                Locale.ROOT,
                "landed %d, live heap %.1f MB%n",
                machine.getView().getFinalCount(FinalState.LANDED),
                heapBytes / 1e6);
    }

    private ChangeId submitAndBuildChange(int index, List<ChangeId> omittedIds) {
        ChangeId id = new ChangeId("change-" + index);
        List<String> targets = Stream.concat(
                        Stream.of("own-" + index),
                        IntStream.range(0, sharedTargetCount).mapToObj(number -> "shared-" + number))
                .toList();
        applyCommand("submit", SyntheticQueue.createSubmission(id.value(), targets));
        applyCommand("fund", new Command.FundBuild(id, BuildKind.SPECULATIVE, omittedIds));
        Run run = machine.getView().getLedger().getRuns().iterator().next();
        times.measureStep("request", () -> machine.createBuildRequest(run));
        applyCommand("finish", new Command.FinishBuild(run.getId(), SESSION, BuildReport.of(BuildResult.PASSED)));
        return id;
    }

    private void applyCommand(String step, Command command) {
        times.measureCommand(step, machine, command);
    }
}
