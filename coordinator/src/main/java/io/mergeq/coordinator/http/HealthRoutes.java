package io.mergeq.coordinator.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.mergeq.api.NodeStatus;
import io.mergeq.coordinator.QueueService;
import io.mergeq.replication.ReplicationStatus;

/** The probes that need neither credentials nor a quorum. */
record HealthRoutes(QueueService service) {

    static NodeStatus getNodeStatus(QueueService service) {
        ReplicationStatus status = service.getNodeStatus();
        return new NodeStatus(
                status.nodeId(),
                status.ready(),
                status.isLeader(),
                status.leaderId().orElse(null),
                status.awaitedPeerIds());
    }

    void registerRoutes(RoutesConfig routes) {
        routes.get("/healthz", context -> Responses.writeJson(context, getNodeStatus(service)));
        routes.get("/readyz", this::reportReadiness);
        // Javalin answers HEAD with status 200 unless a route handles it.
        routes.head("/readyz", this::reportReadiness);
    }

    private void reportReadiness(Context context) {
        NodeStatus status = getNodeStatus(service);
        Responses.writeJson(context.status(status.ready() ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE), status);
    }
}
