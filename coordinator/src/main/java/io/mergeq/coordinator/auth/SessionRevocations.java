package io.mergeq.coordinator.auth;

import java.time.Duration;

/** The sessions whose users have signed out. Implementations are thread-safe, and may block. */
public interface SessionRevocations {
    /** Revokes a session on every coordinator, or returns false if no majority confirmed it. It is idempotent. */
    boolean tryRevokeSession(String sessionId, long expiresAtMs);

    /** Returns whether, within {@code timeout}, this coordinator knew every revocation that was acknowledged before the call. */
    boolean awaitCurrentState(Duration timeout);

    boolean isRevoked(String sessionId);

    /** Returns a number that rises whenever revocations may have been lost. */
    long getEpoch();
}
