package io.mergeq.coordinator.rpc;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergeq.config.ConfigException;
import io.mergeq.config.Credentials;
import io.mergeq.config.WorkerCredential;
import io.mergeq.coordinator.health.WorkerProblemCheck;
import io.mergeq.coordinator.lease.WorkerGateway;
import io.mergeq.coordinator.lease.WorkerStream;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.CoordinatorMessageCodec;
import io.mergeq.protocol.session.SessionProto;
import io.mergeq.protocol.session.SessionProto.EventWitness;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.protocol.session.WorkerMessageCodec;
import io.mergeq.protocol.session.WorkerServiceGrpc;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves worker streams, and passes on only the messages about sessions that the caller owns. Flow control bounds the
 * messages of one stream that wait for the event loop.
 */
public final class WorkerEndpoint extends WorkerServiceGrpc.WorkerServiceImplBase {
    private static final int MAX_QUEUED_MESSAGES = 256;
    /** Beyond this many unsent bytes, messages are dropped; the next heartbeat repairs the loss. */
    private static final int MAX_UNSENT_BYTES = 8 << 20;

    private final EventLoop loop;
    private final WorkerGateway gateway;
    private final Credentials credentials;
    private final WorkerProblemCheck problems;
    private final WitnessCheck witnesses;

    public WorkerEndpoint(
            EventLoop loop,
            WorkerGateway gateway,
            Credentials credentials,
            WorkerProblemCheck problems,
            WitnessCheck witnesses) {
        this.witnesses = witnesses;
        this.problems = problems;
        this.loop = loop;
        this.gateway = gateway;
        this.credentials = credentials;
    }

    @Override
    public StreamObserver<SessionProto.WorkerMessage> connect(
            StreamObserver<SessionProto.CoordinatorMessage> observer) {
        var call = (ServerCallStreamObserver<SessionProto.CoordinatorMessage>) observer;
        // Without a cancel handler, gRPC throws from onNext once the worker has disconnected.
        call.setOnCancelHandler(() -> {});
        call.setOnReadyThreshold(MAX_UNSENT_BYTES);
        call.disableAutoRequest();
        call.request(MAX_QUEUED_MESSAGES);
        return new WorkerCall(call);
    }

    private final class WorkerCall implements StreamObserver<SessionProto.WorkerMessage>, WorkerStream {
        private final ServerCallStreamObserver<SessionProto.CoordinatorMessage> call;
        private final WorkerCredential caller = WorkerAuthenticator.getCaller();

        /** Confined to the event loop. */
        private boolean closed;

        /** Confined to the event loop. */
        private @Nullable EventWitness sentWitness;

        /** What the worker has named, until it is compared. It must keep that value meanwhile, so it gets no other. */
        private volatile @Nullable EventWitness uncheckedWitness;

        /** Confined to the calls of {@link #onNext}. */
        private CompletableFuture<Void> comparison = CompletableFuture.allOf();

        WorkerCall(ServerCallStreamObserver<SessionProto.CoordinatorMessage> call) {
            this.call = call;
        }

        @Override
        public void sendMessage(CoordinatorMessage message) {
            if (!closed && call.isReady()) {
                SessionProto.CoordinatorMessage encoded = CoordinatorMessageCodec.encodeMessage(message);
                EventWitness witness = witnesses.getLatestWitness();
                if (witness != null
                        && !Objects.equals(witness, sentWitness)
                        && uncheckedWitness == null
                        && witnesses.findLoss().isEmpty()) {
                    sentWitness = witness;
                    encoded = encoded.toBuilder().setWitness(witness).build();
                }
                call.onNext(encoded);
            }
        }

        @Override
        public void onNext(SessionProto.WorkerMessage encoded) {
            WorkerMessage message = WorkerMessageCodec.decodeMessage(encoded);
            Status authentication = checkCredential();
            if (!authentication.isOk()) {
                closeCall(() -> call.onError(authentication.asException()));
                return;
            }
            compareWitness(encoded);
            Optional<String> loss = witnesses.findLoss();
            if (loss.isPresent()) {
                // The worker then names its event to the next coordinator.
                closeCall(() -> call.onError(
                        Status.FAILED_PRECONDITION.withDescription(loss.get()).asException()));
                return;
            }
            loop.execute(() -> {
                if (caller.ownsSession(message.session().value())) {
                    gateway.receiveMessage(this, restrictOpening(message));
                    if (message instanceof WorkerMessage.Heartbeat heartbeat) {
                        problems.recordHeartbeat(heartbeat);
                    }
                } else if (message instanceof WorkerMessage.CloseSession) {
                    // A worker with a new token closes its predecessor's session, which must expire instead.
                    sendMessage(new CoordinatorMessage.SessionEnded(message.session()));
                }
                call.request(1);
            });
        }

        @Override
        public void onError(Throwable error) {
            loop.execute(() -> gateway.removeStream(this));
        }

        @Override
        public void onCompleted() {
            closeCall(call::onCompleted);
        }

        /** Each message repeats a comparison that has failed. Submitted code can read a CI job's token, so that is no witness. */
        private void compareWitness(SessionProto.WorkerMessage encoded) {
            if (encoded.hasWitness() && caller.canOpenSession(caller.subject())) {
                uncheckedWitness = encoded.getWitness();
            }
            EventWitness witness = uncheckedWitness;
            if (witness != null && comparison.isDone()) {
                comparison = witnesses.compareWitness(caller.subject(), witness).thenRun(() -> uncheckedWitness = null);
            }
        }

        private Status checkCredential() {
            try {
                return credentials.isRevoked(caller)
                        ? Status.UNAUTHENTICATED.withDescription("the token has been revoked")
                        : Status.OK;
            } catch (ConfigException e) {
                return Status.UNAVAILABLE.withDescription("this coordinator cannot read its revoked workers");
            }
        }

        private WorkerMessage restrictOpening(WorkerMessage message) {
            if (message instanceof WorkerMessage.Heartbeat heartbeat
                    && !caller.canOpenSession(heartbeat.workerName())) {
                return new WorkerMessage.Heartbeat(
                        heartbeat.session(),
                        heartbeat.workerName(),
                        heartbeat.slotCount(),
                        /* opening= */ false,
                        heartbeat.sentAtMs(),
                        heartbeat.knownBuilds(),
                        heartbeat.labels(),
                        heartbeat.problems(),
                        heartbeat.limits(),
                        heartbeat.failures());
            }
            return message;
        }

        private void closeCall(Runnable statusSender) {
            loop.execute(() -> {
                gateway.removeStream(this);
                if (!closed) {
                    closed = true;
                    statusSender.run();
                }
            });
        }
    }
}
