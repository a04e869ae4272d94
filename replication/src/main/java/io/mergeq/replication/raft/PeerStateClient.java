package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import io.mergeq.protocol.raft.PeerStateRequest;
import io.mergeq.protocol.raft.PeerStateResponse;
import io.mergeq.protocol.raft.RaftRelayGrpc;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.replication.NodeTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Asks a peer for its state directly and, while the link to it is not known to work, through each {@link RelayService}. Thread-safe. */
final class PeerStateClient {
    static final int TIMEOUT_MS = 1000;

    private final NodeTransport transport;
    private final Map<String, Boolean> directCallSucceeded = new ConcurrentHashMap<>();

    PeerStateClient(NodeTransport transport) {
        this.transport = transport;
    }

    /** Returns the peers that answered their latest direct call. */
    Set<String> getReachableIds() {
        return Set.copyOf(
                Maps.filterValues(directCallSucceeded, succeeded -> succeeded).keySet());
    }

    /** Returns the first answer on any route. If every route fails, fails as the direct call did. */
    CompletableFuture<PeerStateResponse> requestState(PeerStateRequest request) {
        String peerId = request.getRecipientId();
        if (directCallSucceeded.getOrDefault(peerId, false)) {
            return requestStateDirectly(request);
        }
        List<CompletableFuture<PeerStateResponse>> calls = new ArrayList<>(List.of(requestStateDirectly(request)));
        for (String relayId : transport.getPeerIds()) {
            if (!relayId.equals(peerId) && directCallSucceeded.getOrDefault(relayId, true)) {
                calls.add(requestStateThrough(relayId, request));
            }
        }
        CompletableFuture<PeerStateResponse> result = new CompletableFuture<>();
        var unused = CompletableFuture.allOf(calls.stream()
                        .map(call -> call.thenAccept(result::complete))
                        .toArray(CompletableFuture<?>[]::new))
                .exceptionallyCompose(anyError -> calls.get(0).thenAccept(result::complete))
                .whenComplete((value, error) -> {
                    if (error != null) {
                        result.completeExceptionally(error);
                    }
                });
        return result;
    }

    private CompletableFuture<PeerStateResponse> requestStateDirectly(PeerStateRequest request) {
        CompletableFuture<PeerStateResponse> call = new CompletableFuture<>();
        RaftTransportGrpc.newStub(transport.getPeerChannel(request.getRecipientId()))
                .withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .getPeerState(request, new ResponseObserver<>(call::complete, call::completeExceptionally));
        return call.whenComplete((response, error) -> directCallSucceeded.put(request.getRecipientId(), error == null));
    }

    private CompletableFuture<PeerStateResponse> requestStateThrough(String relayId, PeerStateRequest request) {
        CompletableFuture<PeerStateResponse> call = new CompletableFuture<>();
        RaftRelayGrpc.newStub(transport.getPeerChannel(relayId))
                .withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .getPeerState(request, new ResponseObserver<>(call::complete, call::completeExceptionally));
        return call;
    }
}
