package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.Status.Code;
import io.grpc.StatusRuntimeException;
import io.mergeq.config.CertificateAuthority;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.ServerTls;
import io.mergeq.protocol.raft.PeerStateRequest;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.protocol.transport.ChannelFactory;
import io.mergeq.protocol.transport.RpcAddress;
import io.mergeq.replication.NodeTransport;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TransportTest extends ClusterFixture {
    @Test
    void raftServiceRequiresClusterIdPeerTokenAndRecipientId() throws IOException {
        TestNode node = startCluster(1);
        ChannelFactory peer = new ChannelFactory(cluster.clusterId, TestCluster.PEER_TOKEN, null);
        ChannelFactory worker = new ChannelFactory(cluster.clusterId, TestCluster.WORKER_TOKEN, null);
        ChannelFactory otherCluster = new ChannelFactory("other", TestCluster.PEER_TOKEN, null);
        assertThat(requestPeerState(peer, node, node.id())).isEqualTo(Code.OK);
        assertThat(requestPeerState(peer, node, "other")).isEqualTo(Code.FAILED_PRECONDITION);
        assertThat(requestPeerState(worker, node, node.id())).isEqualTo(Code.UNAUTHENTICATED);
        assertThat(requestPeerState(otherCluster, node, node.id())).isEqualTo(Code.UNAUTHENTICATED);
    }

    @Test
    void replicatesOverTlsAndRefusesPlaintext() throws IOException {
        ClusterDefinition definition = ClusterDefinition.createOnFreePorts(3, 1).withTls(directory);
        try (DirectCluster tlsCluster = DirectCluster.start(definition, directory)) {
            TestNode leader = tlsCluster.waitForLeader();
            leader.proposeValue("value").join();
            tlsCluster.nodes().forEach(node -> assertThat(node.readValues()).containsExactly("value"));

            TransportOptions options = leader.transport().getOptions();
            ChannelFactory plaintext = new ChannelFactory(options.clusterId(), options.peerToken(), null);
            assertThat(requestPeerState(plaintext, leader, leader.id())).isEqualTo(Code.UNAVAILABLE);
        }
    }

    @Test
    void connectsOnceTheTrustedCertificateIsReadable() throws IOException {
        ServerTls tls = new CertificateAuthority().writeServerTls(directory, "127.0.0.1");
        Path trustFile = tls.trust().trustedCertificate();
        String authority = Files.readString(trustFile);
        RpcAddress address = TestCluster.createAddress(0);
        try (NodeTransport transport = new NodeTransport(new TransportOptions(
                "cluster",
                "a",
                address,
                Map.of("a", address),
                null,
                "token",
                "token"::equals,
                "worker"::equals,
                new TransportOptions.TlsFiles(trustFile, tls.certificate(), tls.privateKey())))) {
            for (String content : List.of("unreadable", authority)) {
                assertThat(transport.getPeerIds()).isEmpty();
                Files.setLastModifiedTime(Files.writeString(trustFile, content), FileTime.fromMillis(1_000));
                transport.updatePeers(Map.of("b", address), Set.of());
            }

            assertThat(transport.getPeerIds()).containsExactly("b");
        }
    }

    @Test
    void nonLoopbackAddressRequiresTls() {
        RpcAddress address = new RpcAddress("coordinator.invalid", 1);
        assertThatThrownBy(() -> new ChannelFactory("cluster", "token", null).createChannel(address))
                .hasMessageContaining("requires TLS");
        assertThatThrownBy(() -> new TransportOptions(
                        "cluster",
                        "a",
                        address,
                        Map.of("a", address),
                        null,
                        "token",
                        "token"::equals,
                        "worker"::equals,
                        null))
                .hasMessageContaining("requires TLS");
    }

    private static Code requestPeerState(ChannelFactory channelFactory, TestNode node, String recipientId) {
        ManagedChannel channel = channelFactory.createChannel(
                TestCluster.createAddress(node.transport().getListenPort()));
        try {
            RaftTransportGrpc.newBlockingStub(channel)
                    .getPeerState(PeerStateRequest.newBuilder()
                            .setRecipientId(recipientId)
                            .build());
            return Code.OK;
        } catch (StatusRuntimeException e) {
            return e.getStatus().getCode();
        } finally {
            channel.shutdownNow();
        }
    }
}
