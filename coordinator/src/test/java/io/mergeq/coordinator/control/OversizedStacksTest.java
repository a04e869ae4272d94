package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OversizedStacksTest {
    @Test
    void keepsABatchThatAnEarlierReleaseMayHaveAcknowledged() {
        CommandBatch entry = createBatch(110);

        assertThat(new OversizedStacks(true, 0).checkEntry(entry, RulesVersion.V3))
                .isSameAs(entry);
    }

    @Test
    void rejectsTheChildrenOfAnOversizedBatchOnRequest() {
        QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory(), RulesVersion.V3);

        new OversizedStacks(true, 0)
                .checkEntry(createBatch(1_000), RulesVersion.V3)
                .commands()
                .forEach(command -> machine.applyCommand(0, command));

        assertThat(machine.getView().getPendingChanges()).hasSize(1);
    }

    @Test
    void appliesAnOversizedBatchOrStopsByDefault() {
        CommandBatch entry = createBatch(450);

        assertThat(new OversizedStacks(false, 16L << 30).checkEntry(entry, RulesVersion.V3))
                .isSameAs(entry);
        assertThatThrownBy(() -> new OversizedStacks(false, 1 << 20).checkEntry(entry, RulesVersion.V3))
                .hasMessageContaining("-Dmergeq.rejectOversizedStacks=true");
    }

    private static CommandBatch createBatch(int changeCount) {
        List<Command> commands = new ArrayList<>();
        for (int index = 0; index < changeCount; index++) {
            String id = "c" + index;
            List<String> targets = IntStream.range(0, 200)
                    .mapToObj(target -> id + ":" + target)
                    .toList();
            ChangeSpec spec = new ChangeSpec(
                    new ChangeId(id), "author", "", targets, 1, index == 0 ? null : new ChangeId("c" + (index - 1)));
            commands.add(
                    new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "author", id)));
        }
        return new CommandBatch(0, commands);
    }
}
