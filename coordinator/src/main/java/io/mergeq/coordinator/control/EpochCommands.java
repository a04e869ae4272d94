package io.mergeq.coordinator.control;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.ClusterLedger;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SlotLedger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The first entry after a recovery or restore. Lost entries may have funded builds that still run, so the entry ends every
 * session, and the queue skips those builds' ids and funds nothing until their leases have ended.
 */
public final class EpochCommands {
    private EpochCommands() {}

    /** Returns the longest lease that a worker of the previous epoch is assumed to hold. */
    public static long computeLeaseMs(ClusterLedger ledger, long configuredLeaseMs) {
        return ledger.getSessions().stream().mapToLong(WorkerSession::leaseMs).reduce(configuredLeaseMs, Math::max);
    }

    /**
     * Blocks funding first, because the state machine funds checks itself. Cancels the builds before it closes their sessions,
     * because a lost build can count against its change. {@code pauses} precede both, because a finished build can land a change.
     */
    public static List<Command> createCommands(
            long epoch,
            @Nullable Long committedUntilMs,
            List<Command> pauses,
            ClusterView cluster,
            long configuredLeaseMs) {
        List<Command> commands = new ArrayList<>();
        commands.add(new Command.StartEpoch(
                epoch, computeLeaseMs(cluster.getLedger(), configuredLeaseMs), committedUntilMs));
        commands.addAll(pauses);
        for (QueueView queue : cluster.getQueues()) {
            createCancellations(queue.getLedger())
                    .forEach(command -> commands.add(Command.InQueue.addressCommand(queue.getName(), command)));
        }
        cluster.getLedger().getSessions().stream()
                .filter(session -> !session.id().equals(SessionId.PREVIOUS_EPOCH))
                .forEach(session -> commands.add(new Command.CloseSession(session.id())));
        return commands;
    }

    /** Returns an operator's pause of all queues in {@code queue}, unless its pattern covers it. */
    public static @Nullable LandingPause findWidePause(QueueView queue) {
        LandingPause pause = queue.getControls().pauses().allQueues();
        return pause == null || pause.isFromNewEpoch() || queue.getSettings().parent() != null ? null : pause;
    }

    /** Returns the pauses of a recovery. A pause of all queues first becomes each queue's own, so that it outlasts their resume. */
    static List<Command> createRecoveryPauses(ClusterView cluster) {
        List<Command> commands = new ArrayList<>();
        for (QueueView queue : cluster.getQueues()) {
            LandingPause pause = findWidePause(queue);
            if (pause != null && !queue.hasOwnPause()) {
                commands.add(Command.InQueue.addressCommand(
                        queue.getName(),
                        new Control.PauseLanding(
                                pause.reason(), pause.actor(), pause.allowUrgent(), false, pause.untilMs())));
            }
        }
        // The lost entries may have had changes and controls of a queue that seems idle.
        commands.addAll(addressQueues(
                cluster,
                queue -> true,
                CommandVersions.widenPause(
                        new Control.PauseLanding(
                                "recovered without a majority; repeat the controls that were lost, then resume",
                                Control.RequireConfirmation.RECOVERY_ACTOR),
                        cluster.getRulesVersion())));
        return commands;
    }

    /** Returns {@code command} for each queue of {@code cluster} that {@code filter} accepts. */
    public static List<Command> addressQueues(ClusterView cluster, Predicate<QueueView> filter, Command command) {
        return cluster.getQueues().stream()
                .filter(filter)
                .map(queue -> Command.InQueue.addressCommand(queue.getName(), command))
                .toList();
    }

    private static List<Command> createCancellations(SlotLedger ledger) {
        List<Command> commands = new ArrayList<>();
        for (Build build : ledger.getChargedBuilds()) {
            if (build.hasJobs()) {
                commands.add(new Command.PreemptBuild(build.getId()));
            }
        }
        for (Run run : ledger.getRuns()) {
            commands.add(new Command.PreemptBuild(run.getId()));
            // No lease stops a run on the team's CI, so it keeps its slot until its end is confirmed.
            if (run.getSpec().hasSession()) {
                commands.add(new Command.FinishBuild(
                        run.getId(), run.getSpec().session(), BuildReport.of(BuildResult.CANCELLED)));
            }
        }

        return commands;
    }
}
