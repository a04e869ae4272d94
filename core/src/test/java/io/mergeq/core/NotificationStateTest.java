package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.NotificationCursor;
import io.mergeq.core.model.ProblemReport;
import io.mergeq.core.model.RecordedProblem;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.NotificationState;
import java.util.List;
import org.junit.jupiter.api.Test;

class NotificationStateTest {
    private static final NotificationCursor START = new NotificationCursor("chat", 10, 0);
    private static final ProblemReport PROBLEM = new ProblemReport("worker_disk_full", null, "first", 1);

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());

    @Test
    void delayedCommandsNeitherRewindNorRestoreACursor() {
        applyCommand(new Command.AddReceiver(START));
        applyCommand(new Command.AdvanceReceiver(new NotificationCursor("chat", 30, 0)));
        applyCommand(new Command.AdvanceReceiver(new NotificationCursor("chat", 20, 2)));

        assertThat(applyCommand(new Command.AddReceiver(START)).cursors())
                .containsExactly(new NotificationCursor("chat", 30, 2));

        applyCommand(new Command.RemoveReceiver("chat"));

        assertThat(applyCommand(new Command.AdvanceReceiver(START))).isEqualTo(NotificationState.EMPTY);
    }

    @Test
    void recordsAProblemOnceAndKeepsItUntilItHasEndedAndIsDelivered() {
        applyCommand(new Command.AddReceiver(START));
        applyCommand(new Command.RecordProblems(List.of(PROBLEM), List.of()));
        applyCommand(
                new Command.RecordProblems(List.of(new ProblemReport(PROBLEM.kind(), null, "second", 2)), List.of()));

        assertThat(applyCommand(new Command.RecordProblems(List.of(PROBLEM), List.of(1L)))
                        .problems())
                .containsExactly(new RecordedProblem(1, PROBLEM, true), new RecordedProblem(2, PROBLEM, false));
        assertThat(applyCommand(new Command.AdvanceReceiver(new NotificationCursor("chat", 10, 2)))
                        .problems())
                .containsExactly(new RecordedProblem(2, PROBLEM, false));
    }

    @Test
    void boundsTheProblemsOfADeadReceiver() {
        NotificationState state = NotificationState.EMPTY.addCursor(START);
        for (long number = 0; number < NotificationState.MAX_PROBLEM_BACKLOG + 10; number++) {
            state = state.recordProblems(List.of(PROBLEM), List.of(number));
        }

        assertThat(state.problems()).hasSize(NotificationState.MAX_PROBLEM_BACKLOG);
    }

    @Test
    void survivesASnapshot() {
        applyCommand(new Command.AddReceiver(START));
        NotificationState expected = applyCommand(new Command.RecordProblems(List.of(PROBLEM), List.of()));

        assertThat(QueueStateMachine.restoreSnapshot(machine.createSnapshot(), new InMemoryChangeHistory())
                        .getCluster()
                        .getNotifications())
                .isEqualTo(expected);
    }

    @Test
    void earlierRulesRejectTheCommands() {
        QueueStateMachine earlier = new QueueStateMachine(new InMemoryChangeHistory(), RulesVersion.V4);

        assertThat(earlier.applyCommand(0, new Command.AddReceiver(START)).rejection())
                .isNotNull();
    }

    private NotificationState applyCommand(Command command) {
        assertThat(machine.applyCommand(0, command).rejection()).isNull();
        return machine.getCluster().getNotifications();
    }
}
