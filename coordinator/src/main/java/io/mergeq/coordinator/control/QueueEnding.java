package io.mergeq.coordinator.control;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Ends the work of a queue without its remote, on an operator's word that no landing or run there matters any more. */
public final class QueueEnding {
    private QueueEnding() {}

    /** Returns why the work of {@code queue} must end on its remote: that remote answers, and a push or a run there may be in progress. */
    public static Optional<String> findObstacle(QueueView queue) {
        boolean needsRemote = queue.getMainline().getIntent() != null
                || !queue.getLedger().listCiRuns().isEmpty()
                || (queue.countPendingAndHeldChanges() > 0
                        && queue.getMainline().getMode() == QueueMode.GIT
                        && queue.getControls().fenceEpoch()
                                != queue.getCluster().getEpoch());
        return needsRemote && queue.getMainline().getRemoteError() == null
                ? Optional.of("the remote of queue " + queue.getName()
                        + " shows no error, and a landing or a CI run may be in progress there; pause the queue, cancel its changes,"
                        + " and remove it once its runs have ended")
                : Optional.empty();
    }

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
