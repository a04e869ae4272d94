package io.mergeq.replication.raft;

import io.grpc.Channel;
import io.grpc.Status;
import io.mergeq.protocol.raft.RaftRelayGrpc;
import io.mergeq.protocol.raft.RaftRelayGrpc.RaftRelayStub;
import io.mergeq.protocol.raft.RaftRequest;
import io.mergeq.protocol.raft.RaftResponse;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.protocol.raft.RaftTransportGrpc.RaftTransportStub;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends Raft requests to one peer, and logs when the peer becomes unreachable or reachable. */
final class RaftPeerClient {
    private static final Logger LOG = LoggerFactory.getLogger(RaftPeerClient.class);

    private final String peerId;
    private final RaftTransportStub stub;
    private final IncarnationTable incarnations;
    private final DiskMonitor disk;
    private final AtomicBoolean reachable = new AtomicBoolean(true);
    private @Nullable OrderedCallStream stream;
    private volatile @Nullable RaftRelayStub relayStub;

    RaftPeerClient(String peerId, Channel channel, IncarnationTable incarnations, DiskMonitor disk) {
        this.disk = disk;
        this.incarnations = incarnations;
        this.peerId = peerId;
        // Callbacks only hand the response to SOFAJRaft's executor, so they can run on the event loop.
        stub = RaftTransportGrpc.newStub(channel).withExecutor(Runnable::run);
    }

    /** Sends later requests through the {@link RelayService} behind {@code relay}, or directly if that is null. */
    synchronized void setRelay(@Nullable Channel relay) {
        if (Objects.equals(relay, relayStub == null ? null : relayStub.getChannel())) {
            return;
        }
        LOG.info("Sending Raft requests to {} {}", peerId, relay == null ? "directly" : "through " + relay.authority());
        relayStub = relay == null ? null : RaftRelayGrpc.newStub(relay).withExecutor(Runnable::run);
        if (stream != null) {
            stream.cancelStream(new IOException("the route to " + peerId + " has changed"));
        }
    }

    boolean isReachable() {
        return reachable.get();
    }

    CompletableFuture<RaftResponse> sendUnordered(RaftRequest request, long timeoutMs) {
        if (disk.isStalled()) {
            return CompletableFuture.failedFuture(new IOException(DiskMonitor.STALL_MESSAGE));
        }
        CompletableFuture<RaftResponse> call = new CompletableFuture<>();
        ResponseObserver<RaftResponse> observer = new ResponseObserver<>(call::complete, call::completeExceptionally);
        RaftRelayStub relay = relayStub;
        RaftRequest sent = addSender(request);
        if (relay == null) {
            stub.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS).call(sent, observer);
        } else {
            relay.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS).call(sent, observer);
        }
        return call.thenApply(response -> checkIncarnations(sent, response))
                .whenComplete((response, error) -> logReachability(error));
    }

    synchronized CompletableFuture<RaftResponse> sendOrdered(RaftRequest request, long timeoutMs) {
        if (disk.isStalled()) {
            return CompletableFuture.failedFuture(new IOException(DiskMonitor.STALL_MESSAGE));
        }
        if (stream == null || stream.hasFailed()) {
            stream = new OrderedCallStream(relayStub == null ? stub::callInOrder : relayStub::callInOrder);
        }
        RaftRequest sent = addSender(request);
        return stream.sendRequest(sent, timeoutMs).thenApply(response -> checkIncarnations(sent, response));
    }

    /** Returns a one-line description that stays the same while the cause does. */
    static String describeFailure(Throwable error) {
        return Status.fromThrowable(error).getCode() == Status.Code.DEADLINE_EXCEEDED
                ? "timeout"
                : ExceptionUtils.getRootCauseMessage(error);
    }

    private RaftRequest addSender(RaftRequest request) {
        return request.toBuilder()
                .setIncarnations(incarnations.getEntries())
                .setSenderId(incarnations.getNodeId())
                .setSenderIncarnation(incarnations.getOwnIncarnation())
                .build();
    }

    private RaftResponse checkIncarnations(RaftRequest request, RaftResponse response) {
        incarnations.mergeEntries(response.getIncarnations());
        // After a fence, this process may itself have replaced the request's incarnation.
        if (response.getSenderReplaced() && request.getSenderIncarnation() == incarnations.getOwnIncarnation()) {
            incarnations.recordRefusal();
        }
        if (!response.getIsError()) {
            if (!incarnations.isLatest(peerId, response.getRecipientIncarnation())) {
                throw new IllegalStateException("its address belongs to a process that has been replaced");
            }
            incarnations.recordActivity(peerId);
        }
        return response;
    }

    private void logReachability(@Nullable Throwable error) {
        if (error == null && reachable.compareAndSet(false, true)) {
            LOG.info("Peer {} is reachable", peerId);
        } else if (error != null && reachable.compareAndSet(true, false)) {
            LOG.warn("Peer {} is unreachable: {}", peerId, describeFailure(error));
        }
    }
}
