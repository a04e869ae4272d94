package io.mergeq.coordinator.auth;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.protocol.auth.RevocationProto.ExchangeRequest;
import io.mergeq.protocol.auth.RevocationProto.Revocations;
import io.mergeq.protocol.auth.RevocationServiceGrpc;
import io.mergeq.replication.NodeTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates revocations as a grow-only set: a write goes to a majority of the coordinators, and so does a read. Requests
 * share a read for {@link #READ_LEASE}, and a write returns only after every earlier lease has ended.
 */
public final class ClusterRevocations extends RevocationServiceGrpc.RevocationServiceImplBase
        implements SessionRevocations, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterRevocations.class);
    private static final Duration READ_LEASE = Duration.ofMillis(500);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    /** Repairs the copy of a coordinator that was down or lost its disk, even if it serves no session. */
    private static final long REPAIR_INTERVAL_MS = 10_000;

    private static final int MAX_REVOCATION_COUNT = 50_000;

    private final RevocationFile file;
    private final NodeTransport transport;
    private final ScheduledExecutorService repairThread =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("mergeq-revocations")
                    .setDaemon(true)
                    .build());
    private CompletableFuture<Boolean> lastRead = CompletableFuture.completedFuture(false);
    private long leaseEndNs = System.nanoTime();

    private ClusterRevocations(RevocationFile file, NodeTransport transport) {
        this.file = file;
        this.transport = transport;
    }

    /** Opens the copy in {@code dataDirectory}, and adds its service to {@code transport}. */
    @SuppressWarnings("FutureReturnValueIgnored") // A read reports its failure as a value, and the next one repeats it.
    public static ClusterRevocations open(Path dataDirectory, NodeTransport transport) throws IOException {
        ClusterRevocations revocations =
                new ClusterRevocations(new RevocationFile(dataDirectory, InstantSource.system()), transport);
        transport.addPeerService(revocations);
        revocations.repairThread.scheduleWithFixedDelay(
                revocations::shareRead, REPAIR_INTERVAL_MS, REPAIR_INTERVAL_MS, TimeUnit.MILLISECONDS);
        return revocations;
    }

    @Override
    public void revokeSession(String sessionId, long expiresAtMs) {
        if (file.getEntries().size() >= MAX_REVOCATION_COUNT) {
            throw new ApiException(
                    ErrorCode.OVERLOADED, MAX_REVOCATION_COUNT + " signed-out sessions have not expired yet");
        }
        Map<String, Long> additions = Map.of(sessionId, expiresAtMs);
        if (!tryStore(additions) || !exchangeWithMajority(additions).join()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "no majority of the coordinators stored the sign-out, so some may still accept the session");
        }
        Uninterruptibles.sleepUninterruptibly(READ_LEASE);
    }

    @Override
    public boolean awaitCurrentState(Duration timeout) {
        return shareRead()
                .copy()
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public boolean isRevoked(String sessionId) {
        return file.getEntries().containsKey(sessionId);
    }

    @Override
    public void exchangeRevocations(ExchangeRequest request, StreamObserver<Revocations> observer) {
        if (!tryStore(request.getAdditions().getExpiresAtMsMap())) {
            observer.onError(Status.UNAVAILABLE.asException());
            return;
        }
        observer.onNext(toMessage(request.getDigest() == file.computeDigest() ? Map.of() : file.getEntries()));
        observer.onCompleted();
    }

    @Override
    public void close() {
        repairThread.shutdownNow();
    }

    private synchronized CompletableFuture<Boolean> shareRead() {
        long nowNs = System.nanoTime();
        if (nowNs - leaseEndNs >= 0) {
            leaseEndNs = nowNs + READ_LEASE.toNanos();
            lastRead = exchangeWithMajority(Map.of());
        }
        return lastRead;
    }

    /** Completes with whether a majority, this coordinator included, has stored {@code additions} and sent its copy. */
    private CompletableFuture<Boolean> exchangeWithMajority(Map<String, Long> additions) {
        List<String> peerIds = transport.getPeerIds();
        AtomicInteger missingCount = new AtomicInteger((peerIds.size() + 1) / 2);
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        ExchangeRequest request = ExchangeRequest.newBuilder()
                .setAdditions(toMessage(additions))
                .setDigest(file.computeDigest())
                .build();
        for (String peerId : peerIds) {
            RevocationServiceGrpc.newStub(transport.getPeerChannel(peerId))
                    .withWaitForReady()
                    .withDeadlineAfter(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .exchangeRevocations(request, new StreamObserver<>() {
                        @Override
                        public void onNext(Revocations response) {
                            if (tryStore(response.getExpiresAtMsMap())) {
                                countAnswer();
                            }
                        }

                        /** A coordinator of release 0.3 has no revocations to report. */
                        @Override
                        public void onError(Throwable error) {
                            if (additions.isEmpty()
                                    && Status.fromThrowable(error).getCode() == Status.Code.UNIMPLEMENTED) {
                                countAnswer();
                            }
                        }

                        @Override
                        public void onCompleted() {}

                        private void countAnswer() {
                            if (missingCount.decrementAndGet() == 0) {
                                result.complete(true);
                            }
                        }
                    });
        }
        if (peerIds.isEmpty()) {
            result.complete(true);
        }
        return result.completeOnTimeout(false, CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private boolean tryStore(Map<String, Long> additions) {
        try {
            file.addEntries(additions);
            return true;
        } catch (IOException e) {
            LOGGER.warn("Cannot store the revoked sessions: {}", e.toString());
            return false;
        }
    }

    private static Revocations toMessage(Map<String, Long> entries) {
        return Revocations.newBuilder().putAllExpiresAtMs(entries).build();
    }
}
