package io.mergeq.coordinator.rpc;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.core.model.SessionId;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.peer.PeerCodec;
import io.mergeq.protocol.peer.PeerProto;
import io.mergeq.protocol.peer.PeerServiceGrpc;
import io.mergeq.protocol.storage.EncodedCommand;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves the requests that other coordinators forward. */
public final class PeerEndpoint extends PeerServiceGrpc.PeerServiceImplBase {
    private final EventLoop loop;
    private final PeerService service;

    public PeerEndpoint(EventLoop loop, PeerService service) {
        this.loop = loop;
        this.service = service;
    }

    @Override
    public void executeCommands(
            PeerProto.ExecuteCommandsRequest request, StreamObserver<PeerProto.ExecuteCommandsResponse> observer) {
        List<EncodedCommand> commands = PeerCodec.decodeCommands(request);
        serveCall(observer, () -> service.executeCommands(commands).thenApply(PeerCodec::encodeResults));
    }

    @Override
    public void renewLeases(
            PeerProto.RenewLeasesRequest request, StreamObserver<PeerProto.RenewLeasesResponse> observer) {
        List<SessionId> sessions = PeerCodec.decodeSessions(request);
        serveCall(observer, () -> service.renewLeases(sessions).thenApply(PeerCodec::encodeRenewalResult));
    }

    @Override
    public void readPlanningDelay(
            PeerProto.ReadPlanningDelayRequest request, StreamObserver<PeerProto.ReadPlanningDelayResponse> observer) {
        observer.onNext(PeerProto.ReadPlanningDelayResponse.newBuilder()
                .setDelayMs(service.readPlanningDelayMs().join())
                .build());
        observer.onCompleted();
    }

    @Override
    public void readWallTime(
            PeerProto.ReadWallTimeRequest request, StreamObserver<PeerProto.ReadWallTimeResponse> observer) {
        // The state thread is bypassed, because it may be replaying the log while a new leader waits for this answer.
        observer.onNext(PeerProto.ReadWallTimeResponse.newBuilder()
                .setTimeMs(service.readWallTime().join())
                .build());
        observer.onCompleted();
    }

    @Override
    public void readMaxRulesVersion(
            PeerProto.ReadMaxRulesVersionRequest request,
            StreamObserver<PeerProto.ReadMaxRulesVersionResponse> observer) {
        observer.onNext(PeerProto.ReadMaxRulesVersionResponse.newBuilder()
                .setVersion(service.readMaxRulesVersion().join())
                .build());
        observer.onCompleted();
    }

    @Override
    public void readStateDigest(
            PeerProto.ReadStateDigestRequest request, StreamObserver<PeerProto.ReadStateDigestResponse> observer) {
        var response = PeerProto.ReadStateDigestResponse.newBuilder();
        service.readStateDigest(request.getIndex(), request.getDigestVersion())
                .join()
                .ifPresent(response::setDigest);
        observer.onNext(response.build());
        observer.onCompleted();
    }

    private <R> void serveCall(StreamObserver<R> observer, Supplier<CompletableFuture<R>> handler) {
        // Without a cancel handler, gRPC throws from onNext once the caller has timed out.
        ((ServerCallStreamObserver<R>) observer).setOnCancelHandler(() -> {});
        loop.execute(() -> loop.handleCompletion(
                handler.get(),
                response -> {
                    observer.onNext(response);
                    observer.onCompleted();
                },
                error -> observer.onError(
                        Status.UNAVAILABLE.withDescription(error.getMessage()).asException())));
    }
}
