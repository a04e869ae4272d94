package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.NodeManager;
import io.mergeq.replication.ManagedLog;
import io.mergeq.replication.MembershipService;
import io.mergeq.replication.NodeTransport;
import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One running in-process node. */
record TestNode(
        String id, NodeTransport transport, ManagedLog<String> log, MembershipService members, ListStateMachine state)
        implements AutoCloseable {
    static TestNode start(TransportOptions transportOptions, RaftLogOptions logOptions) throws IOException {
        // SOFAJRaft refuses a second node with the same id in one process, which tests of replacement need.
        NodeManager.getInstance().getAllNodes().forEach(NodeManager.getInstance()::remove);
        NodeTransport transport = new NodeTransport(transportOptions);
        ListStateMachine state = new ListStateMachine();
        try {
            ManagedLog<String> log = RaftLogFactory.startLog(logOptions, transport, state);
            transport.start();
            return new TestNode(transportOptions.nodeId(), transport, log, log.getMembershipService(), state);
        } catch (IOException e) {
            transport.close();
            throw e;
        }
    }

    CompletableFuture<Long> proposeValue(String value) {
        return log.propose(state.leaderTerm, value.getBytes(UTF_8), value);
    }

    /** Returns the values after a linearizable read, which is retried until it succeeds. */
    List<String> readValues() {
        waitUntil(() -> TestCluster.awaitSuccess(log.awaitReadBarrier()));
        return state.getValues();
    }

    @Override
    public void close() {
        // Closing the transport first prevents a leadership handover, as in a crash.
        transport.close();
        log.close();
    }
}
