package io.mergeq.coordinator.auth;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.codehost.signin.OAuthClient;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.ConfigException;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Credentials;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.Token;
import io.mergeq.config.TokenHash;
import io.mergeq.config.User;
import io.mergeq.coordinator.auth.SessionCipher.Session;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens, which are permanent or belong to a session, and issues sessions. It is thread-safe. */
public final class Authenticator {
    static final int MAX_WAITING_SESSION_COUNT = 256;

    private static final Duration WAIT_PERMIT_TIMEOUT = Duration.ofMillis(20);
    public static final Duration SESSION_LIFETIME = Duration.ofDays(7);

    private static final Duration REVOCATION_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration DIAGNOSTIC_REVOCATION_TIMEOUT = Duration.ofMillis(500);
    private static final Duration SIGN_OUT_RETRY_DURATION = Duration.ofSeconds(4);
    private static final Duration SIGN_OUT_RETRY_INTERVAL = Duration.ofMillis(100);

    private final SessionRevocations revocations;
    private final Credentials credentials;
    private final SessionCipher cipher;
    private final List<SessionCipher> acceptedCiphers;
    private final InstantSource clock;
    private final CodeHostSessions hostSessions;
    private final Optional<String> ownUrl;
    private final Semaphore waitPermits = new Semaphore(MAX_WAITING_SESSION_COUNT);

    public Authenticator(Credentials credentials, SessionRevocations revocations, InstantSource clock) {
        this(credentials, revocations, clock, "", CodeHostSessions.NONE, Optional.empty());
    }

    /** A backup lacks later sign-outs, so a restored cluster accepts no session of its predecessor. */
    public Authenticator(
            CoordinatorConfig config,
            SessionRevocations revocations,
            InstantSource clock,
            Supplier<Map<String, CodeHostConfig>> codeHosts) {
        this(
                config.credentials(),
                revocations,
                clock,
                config.isRestored() ? config.clusterId() : "",
                CodeHostSessions.create(config, codeHosts),
                config.repository().map(RepositoryConfig::url));
    }

    private Authenticator(
            Credentials credentials,
            SessionRevocations revocations,
            InstantSource clock,
            String sessionScope,
            CodeHostSessions hostSessions,
            Optional<String> ownUrl) {
        this.ownUrl = ownUrl;
        this.hostSessions = hostSessions;
        this.revocations = revocations;
        this.credentials = credentials;
        this.cipher = new SessionCipher(credentials.peerToken(), sessionScope);
        this.acceptedCiphers = credentials.peerTokens().listAcceptedTokens().stream()
                .map(token -> new SessionCipher(token, sessionScope))
                .toList();
        this.clock = clock;
    }

    /**
     * Returns the user of {@code token}, or throws {@link ErrorCode#UNAUTHENTICATED}. For a session, it throws
     * {@link ErrorCode#UNAVAILABLE} unless a majority of the coordinators confirms that its user has not signed out.
     */
    public Caller authenticateToken(String token) {
        identifyToken(token);
        if (isSessionToken(token) && !awaitRevocations(REVOCATION_TIMEOUT)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no quorum of coordinators answered to verify the session");
        }
        return identifyToken(token);
    }

    /** Like {@link #authenticateToken}, for a request that helps to diagnose the loss of the quorum and so cannot need one. */
    public Caller authenticateWithoutQuorum(String token) {
        identifyToken(token);
        if (isSessionToken(token)) {
            awaitRevocations(DIAGNOSTIC_REVOCATION_TIMEOUT);
        }
        return identifyToken(token);
    }

    /** Ends the session of {@code token}, and returns its expiry. Repeating it completes a sign-out that found no quorum. */
    public long revokeSession(String token) {
        if (!isSessionToken(token)) {
            identifyToken(token);
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST, "the token is permanent and has no session; an operator can revoke it");
        }
        long expiresAtMs = decryptSession(token).expiresAtMs();
        if (!runWithWaitPermit(() -> tryRevokeSession(SessionCipher.getSessionId(token), expiresAtMs))) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "no majority of the coordinators stored the sign-out, so some may still accept the session");
        }
        return expiresAtMs;
    }

    /** Returns the token of a session for {@code identity}, which the caller has verified and the users file need not list. */
    public String issueSession(Identity identity, OAuthClient.@Nullable Grant grant, Duration lifetime) {
        return cipher.encryptSession(
                new Session(identity, null, grant, clock.millis() + lifetime.toMillis(), revocations.getEpoch()));
    }

    /** Returns the token of a session for the user of {@code token}. A session yields itself, so it cannot be prolonged. */
    public String exchangeToken(String token) {
        Identity identity = identifyToken(token).identity();
        return isSessionToken(token)
                ? token
                : cipher.encryptSession(new Session(
                        identity,
                        new Token(token).computeHash().hex(),
                        null,
                        clock.millis() + SESSION_LIFETIME.toMillis(),
                        revocations.getEpoch()));
    }

    /** Retries during an election, because a browser discards the token at once and cannot repeat the request. */
    private boolean tryRevokeSession(String sessionId, long expiresAtMs) {
        long deadlineNs = System.nanoTime() + SIGN_OUT_RETRY_DURATION.toNanos();
        while (!revocations.tryRevokeSession(sessionId, expiresAtMs)) {
            if (System.nanoTime() - deadlineNs >= 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(SIGN_OUT_RETRY_INTERVAL);
        }
        return true;
    }

    private boolean awaitRevocations(Duration timeout) {
        return runWithWaitPermit(() -> revocations.awaitCurrentState(timeout));
    }

    /** Bounds the threads that wait, so that sessions cannot take those of the probes while the quorum is lost. */
    private boolean runWithWaitPermit(BooleanSupplier quorumCall) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(waitPermits, WAIT_PERMIT_TIMEOUT)) {
            return false;
        }
        try {
            return quorumCall.getAsBoolean();
        } finally {
            waitPermits.release();
        }
    }

    private Caller identifyToken(String token) {
        if (!isSessionToken(token)) {
            return identifyUser(new Token(token).computeHash());
        }
        Session session = decryptSession(token);
        if (revocations.isRevoked(SessionCipher.getSessionId(token))) {
            throw new ApiException(ErrorCode.UNAUTHENTICATED, "the session was signed out; sign in again");
        }
        if (session.epoch() != null && session.epoch() < revocations.getEpoch()) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED, "a recovery of the cluster has ended the session; sign in again");
        }
        if (session.grant() != null) {
            return hostSessions.identifyUser(session.grant());
        }
        return session.tokenHash() == null
                ? new Caller(
                        session.identity(),
                        RepositoryRights.forOwnRepository(session.identity().role()))
                : identifyUser(new TokenHash(session.tokenHash()));
    }

    private Session decryptSession(String token) {
        return acceptedCiphers.stream()
                .flatMap(accepted -> accepted.decryptSession(token).stream())
                .findFirst()
                .filter(decrypted -> clock.millis() < decrypted.expiresAtMs())
                .orElseThrow(() -> new ApiException(
                        ErrorCode.UNAUTHENTICATED,
                        "the session has expired or belongs to another cluster; sign in again"));
    }

    private Caller identifyUser(TokenHash tokenHash) {
        User user;
        try {
            user = credentials.users().getUsersByTokenHash().get(tokenHash);
        } catch (ConfigException e) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "this coordinator's users file is unreadable or invalid; its log names the cause, and a repair needs no restart");
        }
        if (user == null) {
            throw new ApiException(ErrorCode.UNAUTHENTICATED, "the token belongs to no user of this cluster");
        }
        return new Caller(new Identity(user.name(), user.role()), new FileUserRights(user, ownUrl));
    }

    private static boolean isSessionToken(String token) {
        return token.startsWith(SessionCipher.TOKEN_PREFIX);
    }
}
