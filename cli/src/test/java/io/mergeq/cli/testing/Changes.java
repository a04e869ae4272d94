package io.mergeq.cli.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.api.ChangeState;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.SimulationSpec;
import java.time.Duration;
import java.util.List;

/** Submits simulated changes that pass, and waits for their verdicts. */
public final class Changes {
    private Changes() {}

    public static void submitChange(QueueClient client, String id, String target, double durationS) {
        client.submitChange(new SubmitRequest(
                id, null, null, List.of(target), 1, null, SimulationSpec.of(durationS, 0, List.of())));
    }

    public static ChangeState waitForFinalState(QueueClient client, String id) {
        return await("the final state of " + id)
                .atMost(CommandProcess.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(() -> client.getChange(id, Duration.ofSeconds(1)).state(), ChangeState::isFinal);
    }

    /** Asserts that a new change with a short build lands. */
    public static void assertChangeLands(QueueClient client, String id) {
        submitChange(client, id, id, 0.01);
        assertThat(waitForFinalState(client, id)).isEqualTo(ChangeState.LANDED);
    }
}
