package io.mergeq.coordinator.control;

import io.mergeq.coordinator.routing.CommandExecutor;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.QueueView;
import io.mergeq.loop.EventLoop;
import java.util.HashSet;
import java.util.Set;

/** On the leader, wakes a queue when one of its timers is due and no other command has come. */
final class QueueTimer {
    private final EventLoop loop;
    private final QueueReplica replica;
    private final CommandExecutor commands;
    private final Set<QueueName> queuesWithCommand = new HashSet<>();
    private boolean zoneUpdatesProposed;

    QueueTimer(EventLoop loop, QueueReplica replica, CommandExecutor commands) {
        this.loop = loop;
        this.replica = replica;
        this.commands = commands;
    }

    private void proposeZoneUpdates() {
        zoneUpdatesProposed = true;
        for (Command update :
                FreezeZoneUpdates.listCommands(replica.getStore().getView().getCluster())) {
            loop.handleCompletion(
                    commands.executeCommand(update), rejection -> {}, error -> zoneUpdatesProposed = false);
        }
    }

    void handleTick() {
        if (!zoneUpdatesProposed) {
            proposeZoneUpdates();
        }
        long nowMs = replica.getClock().getNowMs();
        for (QueueView queue : replica.getStore().getView().getCluster().getQueues()) {
            QueueName name = queue.getName();
            boolean isDue = queue.getAttribution().getNextTimerAtMs() <= nowMs
                    || queue.getControls().isPauseUpdateDue(nowMs)
                    || !queue.getControls().testQuarantines().listExpired(nowMs).isEmpty();
            if (isDue && queuesWithCommand.add(name)) {
                loop.handleCompletion(
                        commands.executeCommand(Command.InQueue.addressCommand(name, new Command.AdvanceTime())),
                        rejection -> queuesWithCommand.remove(name),
                        error -> queuesWithCommand.remove(name));
            }
        }
    }
}
