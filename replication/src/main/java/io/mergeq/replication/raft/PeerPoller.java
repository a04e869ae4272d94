package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import io.mergeq.protocol.raft.Incarnations;
import io.mergeq.protocol.raft.PeerStateRequest;
import io.mergeq.protocol.raft.PeerStateResponse;
import io.mergeq.replication.NodeTransport;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Asks every peer for its state, and exchanges incarnations and addresses with it. Thread-safe. */
final class PeerPoller {
    /** How long a poll waits for a peer that is no voter and did not answer its previous call. */
    private static final int FAILED_LEARNER_TIMEOUT_MS = 50;

    /** The answers and the failures by peer id, and the incarnations that were known when the poll began. */
    record Result(
            Incarnations sentIncarnations, Map<String, PeerStateResponse> responses, Map<String, String> failures) {}

    private final RaftNode node;
    private final NodeTransport transport;
    private final PeerStateClient client;
    private final IncarnationTable incarnations;
    private final AddressTable addresses;
    private final Map<String, Boolean> previousCallFailed = new ConcurrentHashMap<>();
    private volatile Set<String> probedRemoteIds = Set.of();

    PeerPoller(
            RaftNode node,
            NodeTransport transport,
            PeerStateClient client,
            IncarnationTable incarnations,
            AddressTable addresses) {
        this.node = node;
        this.transport = transport;
        this.client = client;
        this.incarnations = incarnations;
        this.addresses = addresses;
    }

    /** Makes the following polls ask which of {@code ids} each peer reaches. */
    void setProbedRemoteIds(Set<String> ids) {
        probedRemoteIds = ids;
    }

    /** Waits at most {@link PeerStateClient#TIMEOUT_MS} for answers. */
    Result pollPeers() throws InterruptedException {
        return declareLost(Set.of());
    }

    /** Polls the peers, after declaring {@code lostIds} lost on this node and on each of them. */
    Result declareLost(Set<String> lostIds) throws InterruptedException {
        lostIds.forEach(incarnations::recordLoss);
        PeerStateRequest.Builder request = PeerStateRequest.newBuilder()
                .setSenderId(node.getMemberId())
                .setIncarnations(incarnations.getEntries())
                .setAddresses(addresses.getEntries())
                .addAllProbedRemoteIds(probedRemoteIds)
                .addAllLostIds(lostIds);
        Map<String, Future<PeerStateResponse>> calls = Maps.toMap(
                transport.getPeerIds(),
                peerId -> sendRequest(request.setRecipientId(peerId).build()));
        Set<String> voterIds = node.getMembership().getAllVoterIds();
        Result result = new Result(request.getIncarnations(), new TreeMap<>(), new TreeMap<>());
        for (Map.Entry<String, Future<PeerStateResponse>> call : calls.entrySet()) {
            String peerId = call.getKey();
            try {
                PeerStateResponse response =
                        previousCallFailed.getOrDefault(peerId, false) && !voterIds.contains(peerId)
                                ? call.getValue().get(FAILED_LEARNER_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                                : call.getValue().get();
                incarnations.mergeEntries(response.getIncarnations());
                addresses.mergeEntries(response.getAddresses());
                result.responses().put(peerId, response);
            } catch (ExecutionException e) {
                result.failures().put(peerId, RaftPeerClient.describeFailure(e));
            } catch (TimeoutException e) {
                result.failures().put(peerId, "timeout");
            }
        }
        return result;
    }

    PollingRound createRound(Map<String, PeerStateResponse> responses) {
        PeerState ownState = node.getPeerState();
        Map<String, PeerState> states = Maps.transformValues(
                responses,
                response -> new PeerState(
                        response.getTerm(),
                        new LogPosition(response.getLastLogTerm(), response.getLastLogIndex()),
                        response.getReady(),
                        response.getLeading(),
                        response.hasMembers()
                                ? MembershipCodec.decodeMessage(response.getMembers())
                                : ownState.membership()));
        Map<String, Set<String>> reachableIds =
                new TreeMap<>(Maps.transformValues(responses, response -> Set.copyOf(response.getReachableIdsList())));
        reachableIds.put(node.getMemberId(), client.getReachableIds());
        return new PollingRound(
                node.getMemberId(), ownState, new TreeMap<>(states), incarnations.getLostIds(), reachableIds);
    }

    private Future<PeerStateResponse> sendRequest(PeerStateRequest request) {
        return client.requestState(request)
                .whenComplete((response, error) -> previousCallFailed.put(request.getRecipientId(), error != null));
    }
}
