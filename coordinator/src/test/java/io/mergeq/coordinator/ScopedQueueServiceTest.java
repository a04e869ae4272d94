package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ApiException;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.QueueView;
import org.junit.jupiter.api.Test;

class ScopedQueueServiceTest {
    private static final QueueName TOOLS = new QueueName("tools");
    private final InMemoryQueueService cluster = new InMemoryQueueService();
    private final QueueService tools = cluster.forQueue(TOOLS);

    @Test
    void commandsAndReadsAddressOneQueue() {
        cluster.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        cluster.applyCommand(new Control.SetQueue(TOOLS, QueueSettings.INITIAL.withMainline("", "tools"), "admin"));

        assertThat(tools.executeCommand(new Control.PauseLanding("freeze", "admin"))
                        .join())
                .isEmpty();

        assertThat(tools.readState(QueueView::getLandingPause).join()).isNotNull();
        assertThat(tools.readCopy((queue, submissions) -> queue.getName()).join())
                .isEqualTo(TOOLS);
        assertThat(cluster.readState(QueueView::getLandingPause).join()).isNull();
    }

    @Test
    void readOfUnknownQueueFails() {
        assertThatThrownBy(() -> tools.readState(QueueView::getName).join())
                .hasCauseInstanceOf(ApiException.class)
                .hasMessageContaining("queue tools does not exist");
    }
}
