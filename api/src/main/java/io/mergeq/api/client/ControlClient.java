package io.mergeq.api.client;

import io.mergeq.api.ControlEndpoint;
import io.mergeq.api.ControlEndpoint.BudgetRequest;
import io.mergeq.api.ControlEndpoint.PauseRequest;
import io.mergeq.api.ControlEndpoint.UrgencyRequest;
import io.mergeq.api.ControlPage;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.TextChecks;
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
        return applyControl(ControlEndpoint.PAUSE, "", new PauseRequest(reason, null));
    }

    public QueueSummary pauseLandingExceptUrgent(String reason) {
        return applyControl(ControlEndpoint.PAUSE, "", new PauseRequest(reason, true));
    }

    public QueueSummary resumeLanding() {
        return applyControl(ControlEndpoint.RESUME, "", Map.of());
    }

    public QueueSummary setBudget(int budget) {
        return applyControl(ControlEndpoint.BUDGET, "", new BudgetRequest(budget));
    }

    public QueueSummary setWorkerDrained(String name, boolean drained) {
        TextChecks.checkId("name", name);
        return applyControl(drained ? ControlEndpoint.DRAIN : ControlEndpoint.UNDRAIN, name, Map.of());
    }

    public QueueSummary setChangeUrgent(String id, boolean urgent) {
        TextChecks.checkId("id", id);
        return applyControl(ControlEndpoint.URGENCY, id, new UrgencyRequest(urgent));
    }

    /** Returns the uses of controls, newest first. */
    public ControlPage listControls(@Nullable Long cursor, int limit) {
        return transport.sendRequest(
                ApiRequest.createGet("/v1/controls")
                        .withParameter("cursor", cursor)
                        .withParameter("limit", limit),
                ControlPage.class);
    }

    /** Applies any control. {@code subject} is the value of the path parameter, if {@code endpoint} has one. */
    public QueueSummary applyControl(ControlEndpoint endpoint, String subject, Object body) {
        String path = endpoint.path.replaceFirst("\\{\\w+}", ApiRequest.encodeComponent(subject));
        long version = client.getQueueSummary().controlVersion();
        return transport.sendRequest(
                ApiRequest.createPost(path, body).withParameter("control_version", version), QueueSummary.class);
    }
}
