package io.mergeq.api.client;

import io.mergeq.api.BudgetRequest;
import io.mergeq.api.ControlPage;
import io.mergeq.api.PauseRequest;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.TextChecks;
import io.mergeq.api.UrgencyRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The operator controls. Each call reads the control version first and sends it with every attempt, so that no attempt
 * can undo a later call.
 */
public final class ControlClient {
    private final QueueClient client;
    private final FailoverTransport transport;

    ControlClient(QueueClient client, FailoverTransport transport) {
        this.client = client;
        this.transport = transport;
    }

    public QueueSummary pauseLanding(String reason) {
        return sendControl("/v1/queue/pause", new PauseRequest(reason, null));
    }

    public QueueSummary pauseLandingExceptUrgent(String reason) {
        return sendControl("/v1/queue/pause", new PauseRequest(reason, true));
    }

    public QueueSummary resumeLanding() {
        return sendControl("/v1/queue/resume", Map.of());
    }

    public QueueSummary setBudget(int budget) {
        return sendControl("/v1/queue/budget", new BudgetRequest(budget));
    }

    public QueueSummary setWorkerDrained(String name, boolean drained) {
        TextChecks.checkId("name", name);
        return sendControl(
                "/v1/workers/" + ApiRequest.encodeComponent(name) + (drained ? "/drain" : "/undrain"), Map.of());
    }

    public QueueSummary setChangeUrgent(String id, boolean urgent) {
        return sendControl(QueueClient.getChangePath(id) + "/urgency", new UrgencyRequest(urgent));
    }

    /** Returns the uses of controls, newest first. */
    public ControlPage listControls(@Nullable Long cursor, int limit) {
        return transport.sendRequest(
                ApiRequest.createGet("/v1/controls")
                        .withParameter("cursor", cursor)
                        .withParameter("limit", limit),
                ControlPage.class);
    }

    private QueueSummary sendControl(String path, Object body) {
        long version = client.getQueueSummary().controlVersion();
        return transport.sendRequest(
                ApiRequest.createPost(path, body).withParameter("control_version", version), QueueSummary.class);
    }
}
