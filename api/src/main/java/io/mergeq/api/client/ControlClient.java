package io.mergeq.api.client;

import io.mergeq.api.ControlEndpoint;
import io.mergeq.api.ControlEndpoint.BudgetRequest;
import io.mergeq.api.ControlEndpoint.EndQuarantineRequest;
import io.mergeq.api.ControlEndpoint.FreezeWindowRequest;
import io.mergeq.api.ControlEndpoint.LiftFreezeRequest;
import io.mergeq.api.ControlEndpoint.PauseRequest;
import io.mergeq.api.ControlEndpoint.QuarantineRequest;
import io.mergeq.api.ControlEndpoint.RemoveFreezeWindowRequest;
import io.mergeq.api.ControlEndpoint.RollbackRequest;
import io.mergeq.api.ControlEndpoint.UrgencyRequest;
import io.mergeq.api.ControlPage;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.TextChecks;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        return pauseLanding(new PauseRequest(reason, null, null));
    }

    public QueueSummary pauseLandingExceptUrgent(String reason) {
        return pauseLanding(new PauseRequest(reason, true, null));
    }

    public QueueSummary pauseLanding(PauseRequest request) {
        return applyControl(ControlEndpoint.PAUSE, "", request);
    }

    public QueueSummary setFreezeWindow(FreezeWindowRequest request) {
        return applyControl(ControlEndpoint.SET_FREEZE_WINDOW, "", request);
    }

    public QueueSummary removeFreezeWindow(String name) {
        return applyControl(ControlEndpoint.REMOVE_FREEZE_WINDOW, "", new RemoveFreezeWindowRequest(name));
    }

    public QueueSummary liftFreeze(boolean onlyUrgent) {
        return applyControl(ControlEndpoint.LIFT_FREEZE, "", new LiftFreezeRequest(onlyUrgent));
    }

    public QueueSummary resumeLanding() {
        return applyControl(ControlEndpoint.RESUME, "", Map.of());
    }

    public QueueSummary setBudget(int budget) {
        return applyControl(ControlEndpoint.BUDGET, "", new BudgetRequest(budget));
    }

    public QueueSummary resolveRollback(
            String remoteCommit, @Nullable String mainlineCommit, MainlineStatus.RollbackAction action) {
        return applyControl(ControlEndpoint.ROLLBACK, "", new RollbackRequest(remoteCommit, action, mainlineCommit));
    }

    public QueueSummary quarantineTest(String test, long untilMs, @Nullable String reason) {
        return quarantineTest(test, untilMs, reason, null);
    }

    public QueueSummary quarantineTest(
            String test, long untilMs, @Nullable String reason, @Nullable List<String> targets) {
        return applyControl(ControlEndpoint.QUARANTINE, "", new QuarantineRequest(test, untilMs, reason, targets));
    }

    public QueueSummary endQuarantine(String test) {
        return applyControl(ControlEndpoint.END_QUARANTINE, "", new EndQuarantineRequest(test));
    }

    public QueueSummary setWorkerDrained(String name, boolean drained) {
        TextChecks.checkId("name", name);
        return applyControl(drained ? ControlEndpoint.DRAIN : ControlEndpoint.UNDRAIN, name, Map.of());
    }

    public QueueSummary setChangeUrgent(String id, boolean urgent) {
        TextChecks.checkId("id", id);
        // The user may be unable to read the control version from another queue.
        String queue = Objects.requireNonNullElse(client.getChange(id).queue(), QueueNames.DEFAULT);
        return client.forQueue(queue)
                .getControls()
                .applyControl(ControlEndpoint.URGENCY, id, new UrgencyRequest(urgent));
    }

    /** Returns the uses of controls, newest first. */
    public ControlPage listControls(@Nullable Long cursor, int limit) {
        return transport.sendRequest(
                client.addQueue(ApiRequest.createGet("/v1/controls"))
                        .withParameter("cursor", cursor)
                        .withParameter("limit", limit),
                ControlPage.class);
    }

    /** Applies any control. {@code subject} is the value of the path parameter, if {@code endpoint} has one. */
    public QueueSummary applyControl(ControlEndpoint endpoint, String subject, Object body) {
        String path = endpoint.path.replaceFirst("\\{\\w+}", ApiRequest.encodeComponent(subject));
        ApiRequest request = ApiRequest.createPost(path, body);
        long version = client.getQueueSummary().controlVersion();
        return transport.sendRequest(
                (endpoint.hasQueueParameter() ? client.addQueue(request) : request)
                        .withParameter("control_version", version),
                QueueSummary.class);
    }
}
