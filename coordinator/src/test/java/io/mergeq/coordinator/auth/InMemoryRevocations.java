package io.mergeq.coordinator.auth;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The revocations of a cluster with one coordinator. */
public final class InMemoryRevocations implements SessionRevocations {
    private final Set<String> sessionIds = ConcurrentHashMap.newKeySet();

    @Override
    public void revokeSession(String sessionId, long expiresAtMs) {
        sessionIds.add(sessionId);
    }

    @Override
    public boolean awaitCurrentState(Duration timeout) {
        return true;
    }

    @Override
    public boolean isRevoked(String sessionId) {
        return sessionIds.contains(sessionId);
    }
}
