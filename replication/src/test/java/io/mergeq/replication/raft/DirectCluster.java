package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;

import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.protocol.transport.RpcAddress;
import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.TransportOptions;
import io.mergeq.replication.TransportOptions.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** In-process nodes from a generated configuration, connected without proxies. */
record DirectCluster(List<TestNode> nodes) implements AutoCloseable {
    static DirectCluster start(ClusterDefinition definition, Path directory) throws IOException {
        List<TestNode> nodes = new ArrayList<>();
        for (int index = 0; index < definition.peers().size(); index++) {
            CoordinatorConfig config = definition.createCoordinatorConfig(index, directory.resolve("node-" + index));
            nodes.add(TestNode.start(createOptions(config), RaftLogOptions.createDefault(config.dataDirectory())));
        }
        return new DirectCluster(nodes);
    }

    TestNode waitForLeader() {
        waitUntil(() -> nodes.stream().allMatch(node -> node.log().getStatus().ready()));
        return TestCluster.waitForLeaderAmong(nodes);
    }

    @Override
    public void close() {
        nodes.forEach(TestNode::close);
    }

    private static TransportOptions createOptions(CoordinatorConfig config) {
        Map<String, RpcAddress> members = new HashMap<>();
        config.peers()
                .forEach(peer -> members.put(
                        peer.id(), TestCluster.createAddress(peer.grpcAddress().port())));
        TlsFiles tlsFiles = config.tls()
                .map(tls -> new TlsFiles(tls.trust().trustedCertificate(), tls.certificate(), tls.privateKey()))
                .orElse(null);
        return new TransportOptions(
                config.clusterId(),
                config.nodeId(),
                members.get(config.nodeId()),
                members,
                null,
                config.credentials().peerToken().value(),
                config.credentials().peerTokens()::acceptsToken,
                config.credentials()::isWorkerToken,
                tlsFiles);
    }
}
