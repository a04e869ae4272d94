package io.mergeq.coordinator.auth;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates revocations outside the log: those of release 0.4, and copies of committed ones. They are a grow-only set that is read
 * from a majority of the coordinators. Requests share a read for {@link #READ_LEASE}.
 */
final class ClusterRevocations extends RevocationServiceGrpc.RevocationServiceImplBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterRevocations.class);
    private static final Duration READ_LEASE = Duration.ofMillis(500);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private static final int MAX_REVOCATION_COUNT = 50_000;

    private final RevocationFile file;
    private final NodeTransport transport;

    private CompletableFuture<Boolean> lastRead = CompletableFuture.completedFuture(false);
    private long leaseEndNs = System.nanoTime();

    private ClusterRevocations(RevocationFile file, NodeTransport transport) {
        this.file = file;
        this.transport = transport;
    }

    /** Opens the copy in {@code dataDirectory}, and adds its service to {@code transport}. */
    static ClusterRevocations open(Path dataDirectory, NodeTransport transport) throws IOException {
        ClusterRevocations revocations = new ClusterRevocations(
                new RevocationFile(
                        dataDirectory,
                        InstantSource.system(),
                        !transport.getPeerIds().isEmpty()),
                transport);
        transport.addPeerService(revocations);

        return revocations;
    }

    /** Stores a committed revocation where possible, for a coordinator that restarts and cannot replay its log without a quorum. */
    void copyRevocation(String sessionId, long expiresAtMs) {
        Map<String, Long> additions = Map.of(sessionId, expiresAtMs);
        if (file.getEntries().size() < MAX_REVOCATION_COUNT && tryStore(additions)) {
            var unused = exchangeWithMajority(additions);
        }
    }

    Set<String> getSessionIds() {
        return file.getEntries().keySet();
    }

    /** Completes with whether this coordinator has every revocation that was acknowledged before the call. */
    CompletableFuture<Boolean> readMajority() {
        return exchangeWithMajority(Map.of());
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

    /** Like {@link #readMajority}. The caller must not complete the result. */
    synchronized CompletableFuture<Boolean> shareRead() {
        long nowNs = System.nanoTime();
        if (nowNs - leaseEndNs >= 0) {
            leaseEndNs = nowNs + READ_LEASE.toNanos();
            lastRead = readMajority();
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

                        @Override
                        public void onError(Throwable error) {}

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
