package io.mergeq.coordinator.control;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.List;

/** Ends the work of a queue without its remote, on an operator's word that no landing or run there matters any more. */
public final class QueueEnding {
    private QueueEnding() {}

    /** Returns the commands that end the intent, the rollback and the changes of {@code queue}, and its runs on the team's CI. */
    public static List<Command> createCommands(QueueView queue, String actor) {
        List<Command> commands = new ArrayList<>();
        LandingIntent intent = queue.getMainline().getIntent();
        if (intent != null) {
            commands.add(new MainlineCommand.AbandonLanding(intent.id(), actor + " removes the queue"));
        }
        MainlineRollback rollback = queue.getMainline().getRollbacks().openRollback();
        if (rollback != null) {
            commands.add(
                    new Control.ResolveRollback(rollback.remoteCommit(), MainlineRollback.Action.ACCEPT_LOSS, actor));
        }
        // A stack child would fail with the cancellation of its parent.
        queue.getPendingAndHeldChanges().stream()
                .sorted(PendingChange.ACCEPTANCE_ORDER.reversed())
                .forEachOrdered(change ->
                        commands.add(new Command.CancelChange(change.getId(), actor, /* administrator= */ true)));
        queue.getLedger()
                .listCiRuns()
                .forEach(run -> commands.add(new Command.FinishCiRun(
                        run.getId(),
                        BuildReport.of(BuildResult.CANCELLED),
                        run.getRecord().ciBranch() != null)));
        return commands.stream()
                .map(command -> Command.InQueue.addressCommand(queue.getName(), command))
                .toList();
    }
}
