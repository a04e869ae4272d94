package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import io.mergeq.protocol.raft.Incarnations;
import io.mergeq.protocol.raft.PeerStateRequest;
import io.mergeq.protocol.raft.PeerStateResponse;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.replication.NodeTransport;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks every peer for its state on behalf of the {@link RestartGate}, and logs what the gate waits for.
 *
 * <p>A round is not atomic: a vote could reach a peer that has answered, while its candidate loses its disk before it
 * answers. A round therefore counts only if it is <em>stable</em>: every answer comes from a process whose incarnation was
 * known when the round began, and none names a later one. All those processes were running at that one moment.
 */
final class PeerPoller {
    private static final Logger LOG = LoggerFactory.getLogger(PeerPoller.class);
    private static final int POLL_TIMEOUT_MS = 1000;

    private final NodeTransport transport;
    private final RestartGate gate;
    private final IncarnationTable incarnations;
    private final StorageRecovery recovery;
    private String loggedReason = "";

    PeerPoller(NodeTransport transport, RestartGate gate, IncarnationTable incarnations, StorageRecovery recovery) {
        this.transport = transport;
        this.gate = gate;
        this.incarnations = incarnations;
        this.recovery = recovery;
    }

    /** Runs one round, which waits at most {@link #POLL_TIMEOUT_MS} for answers. */
    void pollPeers() throws InterruptedException, IOException {
        Incarnations sentIncarnations = incarnations.getEntries();
        Map<String, PeerStateResponse> responses = requestStates(sentIncarnations);
        for (PeerStateResponse response : responses.values()) {
            incarnations.mergeEntries(response.getIncarnations());
        }
        if (responses.size() == transport.getPeerIds().size()) {
            if (!gate.hasBound() && !incarnations.isOwnIncarnationLatest()) {
                claimNodeId(responses);
                return;
            }
            responses.keySet().removeAll(findUnusablePeers(responses, sentIncarnations));
        }
        gate.recordRound(Maps.transformValues(
                responses,
                response -> new PeerState(response.getTerm(), getLogPosition(response), response.getReady())));
    }

    /** Returns the answers by peer id, without any effect on the gate or on incarnations. The gate must have a bound. */
    Map<String, PeerStateResponse> readPeerStates() throws InterruptedException {
        return requestStates(Incarnations.getDefaultInstance());
    }

    /** Waits while the id is in use, so that a replaced machine that starts again does not displace its replacement. */
    private void claimNodeId(Map<String, PeerStateResponse> responses) throws IOException {
        Set<String> witnessIds = Maps.filterValues(responses, PeerStateResponse::getSenderIdInUse)
                .keySet();
        if (witnessIds.isEmpty()) {
            incarnations.claimIncarnation();
        } else {
            logReason("peers " + witnessIds + " are in contact with another process that has the id "
                    + incarnations.getNodeId());
        }
    }

    /** Returns the peers whose answers keep a complete round from setting a bound. */
    private Set<String> findUnusablePeers(Map<String, PeerStateResponse> responses, Incarnations sentIncarnations) {
        Set<String> unstableIds = new TreeSet<>();
        Set<String> idsWithoutData = new TreeSet<>();
        responses.forEach((peerId, response) -> {
            if (!response.getIncarnations().equals(sentIncarnations)
                    || !incarnations.isLatest(peerId, response.getIncarnation())) {
                unstableIds.add(peerId);
            }
            if (response.getRecovering() || response.getLastLogIndex() == 0) {
                idsWithoutData.add(peerId);
            }
        });
        if (!unstableIds.isEmpty()) {
            logReason("peers " + unstableIds + " are starting, or their addresses belong to replaced processes");
            return unstableIds;
        }
        boolean majorityLostData = recovery.isRecovering() && idsWithoutData.size() + 1 > (responses.size() + 1) / 2;
        if (majorityLostData
                && responses.values().stream().map(PeerPoller::getLogPosition).noneMatch(recovery::coversLostLog)) {
            logReason("its storage was damaged and peers " + idsWithoutData
                    + " have lost theirs too, so acknowledged requests may be lost;"
                    + " restore a backup, or accept the loss by deleting " + recovery.getMarkerFile()
                    + " and restarting");
            return idsWithoutData;
        }
        return Set.of();
    }

    private Map<String, PeerStateResponse> requestStates(Incarnations knownIncarnations) throws InterruptedException {
        PeerStateRequest.Builder request = PeerStateRequest.newBuilder()
                .setSenderId(incarnations.getNodeId())
                .setIncarnations(knownIncarnations);
        Map<String, Future<PeerStateResponse>> calls = Maps.toMap(
                transport.getPeerIds(),
                peerId -> RaftTransportGrpc.newFutureStub(transport.getPeerChannel(peerId))
                        .withDeadlineAfter(POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .getPeerState(request.setRecipientId(peerId).build()));
        Map<String, PeerStateResponse> responses = new TreeMap<>();
        Map<String, String> failures = new TreeMap<>();
        for (Map.Entry<String, Future<PeerStateResponse>> call : calls.entrySet()) {
            try {
                responses.put(call.getKey(), call.getValue().get());
            } catch (ExecutionException e) {
                failures.put(call.getKey(), PeerStateClient.describeFailure(e));
            }
        }
        if (!failures.isEmpty()) {
            logReason("no answer from " + failures);
        }
        return responses;
    }

    private void logReason(String reason) {
        if (!gate.hasBound() && !reason.equals(loggedReason)) {
            LOG.info("Waiting for every peer before voting or serving: {}", reason);
            loggedReason = reason;
        }
    }

    private static LogPosition getLogPosition(PeerStateResponse response) {
        return new LogPosition(response.getLastLogTerm(), response.getLastLogIndex());
    }
}
