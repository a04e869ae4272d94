package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.ApplyToAllQueues;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingPause;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochCommandsTest {
    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());

    @Test
    void pauseOfAllQueuesOutlastsTheResumeAfterARecovery() {
        applyToAllQueues(new Control.PauseLanding("incident", "ada", false, true));
        EpochCommands.createRecoveryPauses(machine.getCluster()).forEach(command -> machine.applyCommand(0, command));

        applyToAllQueues(new Control.ResumeLanding("bob", true));

        assertThat(machine.getView().getLandingPause())
                .extracting(LandingPause::reason)
                .isEqualTo("incident");
    }

    private void applyToAllQueues(Control control) {
        machine.applyCommand(
                0, new ApplyToAllQueues(control, machine.getCluster().getControlVersion(), List.of()));
    }
}
