package io.mergeq.replication.raft;

import io.mergeq.protocol.raft.PeerStateRequest;
import io.mergeq.protocol.raft.PeerStateResponse;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.replication.NodeTransport;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks every peer for its state on behalf of the {@link RestartGate}, and logs which peers the gate waits for. */
final class PeerPoller {
    private static final Logger LOG = LoggerFactory.getLogger(PeerPoller.class);
    private static final int POLL_TIMEOUT_MS = 1000;

    private final NodeTransport transport;
    private final RestartGate gate;
    private Map<String, String> loggedFailures = Map.of();

    PeerPoller(NodeTransport transport, RestartGate gate) {
        this.transport = transport;
        this.gate = gate;
    }

    /** Runs one round, which blocks for at most {@link #POLL_TIMEOUT_MS}. */
    void pollPeers() throws InterruptedException {
        Map<String, Future<PeerStateResponse>> calls = new HashMap<>();
        transport.getPeerIds().forEach(peerId -> calls.put(peerId, requestState(peerId)));
        Map<String, PeerState> states = new HashMap<>();
        Map<String, String> failures = new TreeMap<>();
        for (Map.Entry<String, Future<PeerStateResponse>> call : calls.entrySet()) {
            try {
                PeerStateResponse response = call.getValue().get();
                LogPosition position = new LogPosition(response.getLastLogTerm(), response.getLastLogIndex());
                states.put(call.getKey(), new PeerState(response.getTerm(), position, response.getReady()));
            } catch (ExecutionException e) {
                failures.put(call.getKey(), PeerClient.describeFailure(e));
            }
        }
        gate.recordRound(states);
        if (!gate.hasBound() && !failures.equals(loggedFailures)) {
            LOG.info("Waiting for every peer to answer before voting or serving; no answer from {}", failures);
            loggedFailures = failures;
        }
    }

    private Future<PeerStateResponse> requestState(String peerId) {
        return RaftTransportGrpc.newFutureStub(transport.getPeerChannel(peerId))
                .withDeadlineAfter(POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .getPeerState(
                        PeerStateRequest.newBuilder().setRecipientId(peerId).build());
    }
}
