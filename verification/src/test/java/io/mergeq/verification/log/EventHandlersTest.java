package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.events.LogEvent;
import org.junit.jupiter.api.Test;

class EventHandlersTest {
    @Test
    void namesTypesThatAreNeitherHandledNorIgnored() {
        EventHandlers handlers = new EventHandlers().addHandler(LogEvent.ChangeLanded.class, event -> {});

        assertThatThrownBy(() -> handlers.buildDispatcher(LogEvent.ChangeFailed.class))
                .hasMessageContaining("ChangeAccepted")
                .hasMessageNotContainingAny("ChangeLanded", "ChangeFailed", "OutageBegan");
    }
}
