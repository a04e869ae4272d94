package io.mergeq.coordinator.rpc;

import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.peer.PeerCodec;
import io.mergeq.protocol.peer.PeerProto;
import io.mergeq.protocol.peer.PeerServiceGrpc;
import io.mergeq.protocol.peer.RenewalResult;
import io.mergeq.protocol.storage.EncodedCommand;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Forwards requests to another coordinator. */
public final class PeerClient implements PeerService {
    private static final long CALL_TIMEOUT_MS = 2_000;

    private final PeerServiceGrpc.PeerServiceStub stub;

    public PeerClient(Channel channel) {
        // Callbacks only decode the response and enqueue a task, so they can run on the transport's thread.
        this.stub = PeerServiceGrpc.newStub(channel).withExecutor(Runnable::run);
    }

    @Override
    public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<EncodedCommand> commands) {
        return callPeer(createTimedStub()::executeCommands, PeerCodec.encodeCommands(commands))
                .thenApply(PeerCodec::decodeResults);
    }

    @Override
    public CompletableFuture<RenewalResult> renewLeases(List<SessionId> sessions) {
        return callPeer(createTimedStub()::renewLeases, PeerCodec.encodeSessions(sessions))
                .thenApply(PeerCodec::decodeRenewalResult);
    }

    @Override
    public CompletableFuture<Long> readPlanningDelayMs() {
        return callPeer(createTimedStub()::readPlanningDelay, PeerProto.ReadPlanningDelayRequest.getDefaultInstance())
                .thenApply(PeerProto.ReadPlanningDelayResponse::getDelayMs);
    }

    @Override
    public CompletableFuture<Long> readWallTime() {
        return callPeer(createTimedStub()::readWallTime, PeerProto.ReadWallTimeRequest.getDefaultInstance())
                .thenApply(PeerProto.ReadWallTimeResponse::getTimeMs);
    }

    @Override
    public CompletableFuture<Integer> readMaxRulesVersion() {
        return startCall(
                        createTimedStub()::readMaxRulesVersion,
                        PeerProto.ReadMaxRulesVersionRequest.getDefaultInstance())
                .thenApply(PeerProto.ReadMaxRulesVersionResponse::getVersion)
                .exceptionallyCompose(error -> Status.fromThrowable(error).getCode() == Status.Code.UNIMPLEMENTED
                        ? CompletableFuture.completedFuture(RulesVersion.V1)
                        : CompletableFuture.failedFuture(error));
    }

    @Override
    public CompletableFuture<Optional<Long>> readStateDigest(long index, int digestVersion) {
        var request =
                PeerProto.ReadStateDigestRequest.newBuilder().setIndex(index).setDigestVersion(digestVersion);
        return callPeer(createTimedStub()::readStateDigest, request.build())
                .thenApply(response -> response.hasDigest() ? Optional.of(response.getDigest()) : Optional.empty());
    }

    private PeerServiceGrpc.PeerServiceStub createTimedStub() {
        return stub.withDeadlineAfter(CALL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    private static <Q, R> CompletableFuture<R> callPeer(BiConsumer<Q, StreamObserver<R>> method, Q request) {
        return startCall(method, request)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(new ServiceUnavailableException(
                        ServiceUnavailableException.Reason.UNAVAILABLE,
                        "the call to the leader failed: " + error.getMessage())));
    }

    private static <Q, R> CompletableFuture<R> startCall(BiConsumer<Q, StreamObserver<R>> method, Q request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        method.accept(request, new StreamObserver<>() {
            @Override
            public void onNext(R response) {
                result.complete(response);
            }

            @Override
            public void onError(Throwable error) {
                result.completeExceptionally(error);
            }

            @Override
            public void onCompleted() {}
        });
        return result;
    }
}
