package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.queue.InMemoryChangeHistory;

/** Two state machines that must give the same results. Only one of them is ever restored from a snapshot. */
final class ReplicaPair {
    final InMemoryChangeHistory history = new InMemoryChangeHistory();
    final QueueStateMachine machine;

    private final InMemoryChangeHistory replicaHistory = new InMemoryChangeHistory();
    private QueueStateMachine replica;

    ReplicaPair(int rulesVersion) {
        machine = new QueueStateMachine(history, rulesVersion);
        replica = new QueueStateMachine(replicaHistory, rulesVersion);
    }

    QueueView getView() {
        return machine.getView();
    }

    /** Applies {@code command} one second after the previous one. */
    Transition applyCommand(Command command) {
        return applyCommand(getView().getTimeMs() + 1_000, command);
    }

    Transition applyCommand(long timeMs, Command command) {
        Transition transition = machine.applyCommand(timeMs, command);
        assertThat(replica.applyCommand(timeMs, command))
                .as("the restored replica diverges")
                .isEqualTo(transition);
        return transition;
    }

    void restoreReplica() {
        replica = QueueStateMachine.restoreSnapshot(replica.createSnapshot(), replicaHistory);
    }

    void assertSameState() {
        assertThat(replica.createSnapshot()).as("the restored replica diverges").isEqualTo(machine.createSnapshot());
    }
}
