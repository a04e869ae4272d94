package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.state.QueueView;
import java.util.function.Function;

/** Two state machines that must give the same results. Only one of them is ever restored from a snapshot. */
final class ReplicaPair {
    final InMemoryChangeHistory history = new InMemoryChangeHistory();
    final QueueStateMachine machine;
    final TestLeader leader;
    Transition lastTransition;

    private final InMemoryChangeHistory replicaHistory = new InMemoryChangeHistory();
    private QueueStateMachine replica;

    ReplicaPair(int rulesVersion) {
        this(rulesVersion, TestLeader::createDefault);
    }

    ReplicaPair(int rulesVersion, Function<QueueView, TestLeader> leaderFactory) {
        machine = new QueueStateMachine(history, rulesVersion);
        leader = leaderFactory.apply(getView());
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
        leader.observeTransition(transition);
        lastTransition = transition;
        return transition;
    }

    void restoreReplica() {
        replica = QueueStateMachine.restoreSnapshot(replica.createSnapshot(), replicaHistory);
    }

    void assertSameState() {
        assertThat(replica.createSnapshot()).as("the restored replica diverges").isEqualTo(machine.createSnapshot());
    }
}
