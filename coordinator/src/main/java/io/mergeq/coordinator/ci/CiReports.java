package io.mergeq.coordinator.ci;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.mergeq.coordinator.lease.RunInputs;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import java.util.List;

/** The commands that release the slots of runs on the team's CI. */
public final class CiReports {
    private static final int MAX_MESSAGE_LENGTH = 1_000;
    private static final int MAX_COMMANDS_PER_ENTRY = 256;

    private CiReports() {}

    /** Releases the slot of {@code run} without a result. If its build is running, the job gets another run. */
    public static List<Command> createRelease(RunRecord run, String message) {
        BuildId id = run.spec().id();
        return List.of(new Command.PreemptBuild(id), createFinish(run, createReport(BuildResult.CANCELLED, message)));
    }

    static Command.FinishCiRun createFinish(RunRecord run, BuildReport report) {
        return new Command.FinishCiRun(run.spec().id(), report, run.ciBranch() != null);
    }

    /** {@code message} is truncated, because the report is replicated. */
    static BuildReport createReport(BuildResult result, String message) {
        return new BuildReport(result, List.of(), Ascii.truncate(message, MAX_MESSAGE_LENGTH, "..."));
    }

    /** Commits {@code commands}, if there are any. Their failures and losses are corrected like those of workers. */
    static void commitReports(CiQueue queue, List<Command> commands) {
        if (!commands.isEmpty()) {
            List<Command> corrected = queue.readState((view, inputs) -> commands.stream()
                    .map(command -> correctCommand(command, view, inputs))
                    .toList());
            Lists.partition(corrected, MAX_COMMANDS_PER_ENTRY).forEach(queue::executeCommands);
        }
    }

    private static Command correctCommand(Command command, QueueView view, RunInputs inputs) {
        if (command instanceof Command.FinishCiRun finish) {
            Run run = view.getCluster().getLedger().findRun(finish.run());
            if (run != null) {
                return new Command.FinishCiRun(
                        finish.run(),
                        inputs.correctReport(run, finish.report()),
                        finish.hasBranch(),
                        finish.keepsSlot());
            }
        }
        return command;
    }
}
