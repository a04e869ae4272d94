package io.mergeq.benchmarks.planner;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.FailureDecision;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.PendingChange;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;

/** The time that the state machine takes for the commands that fail a change, when every pending change shares one target. */
@CommandLine.Command(name = "failure-commands", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FailureCommandBenchmark implements Runnable {
    private static final SessionId SESSION = new SessionId("session");
    private static final int BUDGET = 800;

    @CommandLine.Option(names = "--pending", description = "The number of pending changes.")
    private int pendingCount = 10_000;

    @CommandLine.Option(names = "--built", description = "How many of the first changes have a failed build.")
    private int builtCount = 1_200;

    @CommandLine.Option(names = "--verdicts", description = "The number of changes to fail, after as many for warm-up.")
    private int verdictCount = 500;

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private StepTimes times = new StepTimes();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FailureCommandBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        applyCommand("setup", new Command.InitializeQueue(BUDGET));
        applyCommand("setup", new Command.OpenSession(SESSION, "worker", BUDGET));
        for (int index = 0; index < pendingCount; index++) {
            submitChange(index);
        }
        for (int index = 0; index < builtCount; index++) {
            runFailingBuild(index);
        }
        for (int index = 0; index < 2 * verdictCount; index++) {
            if (index == verdictCount) {
                times = new StepTimes();
            }
            failChange(index);
            submitChange(pendingCount + index);
            runFailingBuild(builtCount + index);
        }
        times.printSummary(pendingCount + "-pending");
        System.out.println("failed " + machine.getView().getFinalCount(FinalState.FAILED));
    }

    private void submitChange(int index) {
        applyCommand("submit", SyntheticQueue.createSubmission("c" + index, List.of("shared", "own-" + index)));
    }

    private void failChange(int index) {
        ChangeId id = new ChangeId("c" + index);
        PendingChange change = Objects.requireNonNull(machine.getView().findPendingChange(id));
        var first = new FailureDecision.SupportingBuild(
                id, change.getConclusiveBuilds().get(0).getId());
        applyCommand(
                "fund-check",
                new AttributionCommand.FundCheck(Purpose.BASELINE, List.of("own-" + index), id, SESSION, null));
        BuildId check = new BuildId(machine.getView().getLastBuildId());
        runFailingBuild(index);
        BuildId failure = new BuildId(machine.getView().getLastBuildId());
        applyCommand("defer", new Command.FailChange(id, null));
        applyCommand("finish-check", new Command.FinishBuild(check, SESSION, BuildReport.of(BuildResult.PASSED)));
        applyCommand(
                "fail",
                new AttributionCommand.DecideFailure(
                        id, new FailureDecision.Confirm(failure, List.of(first), List.of(check), null)));
    }

    private void runFailingBuild(int index) {
        applyCommand("fund", new Command.FundBuild(new ChangeId("c" + index), BuildKind.SPECULATIVE, List.of()));
        BuildReport report = new BuildReport(BuildResult.FAILED, List.of("own-" + index), "");
        applyCommand(
                "finish", new Command.FinishBuild(new BuildId(machine.getView().getLastBuildId()), SESSION, report));
    }

    private void applyCommand(String step, Command command) {
        times.measureCommand(step, machine, command);
    }
}
