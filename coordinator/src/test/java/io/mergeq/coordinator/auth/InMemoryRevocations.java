package io.mergeq.coordinator.auth;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The revocations of a cluster with one coordinator. */
public final class InMemoryRevocations implements SessionRevocations {
    final AtomicInteger waitingCount = new AtomicInteger();
    final AtomicInteger remainingFailureCount = new AtomicInteger();
    volatile CompletableFuture<Boolean> quorum = CompletableFuture.completedFuture(true);

    volatile long epoch;
    private final Set<String> sessionIds = ConcurrentHashMap.newKeySet();

    @Override
    public boolean tryRevokeSession(String sessionId, long expiresAtMs) {
        if (remainingFailureCount.getAndDecrement() > 0) {
            return false;
        }
        sessionIds.add(sessionId);
        return true;
    }

    @Override
    public boolean awaitCurrentState(Duration timeout) {
        waitingCount.incrementAndGet();
        return quorum.join();
    }

    @Override
    public boolean isRevoked(String sessionId) {
        return sessionIds.contains(sessionId);
    }

    @Override
    public long getEpoch() {
        return epoch;
    }
}
