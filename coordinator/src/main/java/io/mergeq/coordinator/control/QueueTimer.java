package io.mergeq.coordinator.control;

import io.mergeq.coordinator.routing.CommandExecutor;
import io.mergeq.core.command.Command;
import io.mergeq.loop.EventLoop;

/** On the leader, wakes the state machine when one of its timers is due and no other command has come. */
final class QueueTimer {
    private final EventLoop loop;
    private final QueueReplica replica;
    private final CommandExecutor commands;
    private boolean commandInFlight;

    QueueTimer(EventLoop loop, QueueReplica replica, CommandExecutor commands) {
        this.loop = loop;
        this.replica = replica;
        this.commands = commands;
    }

    void handleTick() {
        long dueAtMs = replica.getStore().getView().getAttribution().getNextTimerAtMs();
        if (!commandInFlight && dueAtMs <= replica.getClock().getNowMs()) {
            commandInFlight = true;
            loop.handleCompletion(
                    commands.executeCommand(new Command.AdvanceTime()),
                    rejection -> commandInFlight = false,
                    error -> commandInFlight = false);
        }
    }
}
