package io.mergeq.cli.cluster;

import io.mergeq.api.ApiException;
import io.mergeq.api.ClusterStatus.WorkerStatus;
import io.mergeq.api.NodeStatus;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClientConfig;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Determines the state of local nodes from their process locks and the HTTP API. */
final class ClusterInspector {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private final List<LocalNode> nodes;
    private final ClientConfig config;

    ClusterInspector(List<LocalNode> nodes, ClientConfig config) {
        this.nodes = nodes;
        this.config = config;
    }

    ClusterReport inspectCluster() {
        List<NodeReport> coordinators = nodes.stream()
                .filter(node -> node.getRole() == NodeRole.COORDINATOR)
                .map(this::inspectCoordinator)
                .toList();
        Set<String> connectedWorkers = coordinators.stream()
                .filter(node -> node.state().equals(NodeReport.READY))
                .findFirst()
                .map(NodeReport::url)
                .map(this::listConnectedWorkers)
                .orElse(Set.of());
        Stream<NodeReport> workers = nodes.stream()
                .filter(node -> node.getRole() == NodeRole.WORKER)
                .map(node -> createReport(
                        node, false, connectedWorkers.contains(node.name()) ? NodeReport.READY : "connecting"));
        return new ClusterReport(Stream.concat(coordinators.stream(), workers).toList());
    }

    private NodeReport inspectCoordinator(LocalNode node) {
        if (!node.isRunning()) {
            // Another program may have taken the port, and must not receive the token.
            return createReport(node, false, NodeReport.DOWN);
        }
        URI url = node.findUrl().orElseThrow();
        try {
            NodeStatus status = createClient(url).getNodeStatus(url);
            return createReport(node, status.leader(), describeStatus(status));
        } catch (ApiException e) {
            return createReport(node, false, "not responding");
        }
    }

    private static String describeStatus(NodeStatus status) {
        if (status.ready()) {
            return NodeReport.READY;
        }
        return "waiting for "
                + (status.waitingForPeers().isEmpty() ? "a leader" : String.join(", ", status.waitingForPeers()));
    }

    private Set<String> listConnectedWorkers(URI url) {
        try {
            return createClient(url).getClusterStatus().workers().stream()
                    .filter(worker -> !worker.suspected())
                    .map(WorkerStatus::name)
                    .collect(Collectors.toSet());
        } catch (ApiException e) {
            if (e.getCode().isRetryable()) {
                return Set.of();
            }
            throw e;
        }
    }

    private QueueClient createClient(URI url) {
        return QueueClient.forCoordinator(config, url, REQUEST_TIMEOUT);
    }

    private static NodeReport createReport(LocalNode node, boolean isLeader, String stateIfRunning) {
        Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
        return new NodeReport(
                node.name(),
                node.getRole().toString(),
                pid,
                node.findUrl().orElse(null),
                node.dataDirectory().toString(),
                isLeader,
                pid == null ? NodeReport.DOWN : stateIfRunning);
    }
}
