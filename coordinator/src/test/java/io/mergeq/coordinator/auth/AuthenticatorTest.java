package io.mergeq.coordinator.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.api.ErrorCode;
import io.mergeq.api.SignInCode;
import io.mergeq.codehost.signin.OAuthClient;
import io.mergeq.config.Credentials;
import io.mergeq.config.PeerTokens;
import io.mergeq.config.Role;
import io.mergeq.config.Token;
import io.mergeq.config.TokenHash;
import io.mergeq.config.User;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AuthenticatorTest {
    private static final Identity ALICE = new Identity("alice", Role.SUBMITTER);

    private final Token peerToken = Token.generate();
    private final Token token = Token.generate();
    private final Map<TokenHash, User> users =
            new HashMap<>(Map.of(token.computeHash(), new User(ALICE.name(), ALICE.role(), token.computeHash())));
    private Instant now = Instant.EPOCH;
    private final Authenticator authenticator = createAuthenticator(peerToken);

    @Test
    void acceptsASessionOnEveryCoordinatorOfItsClusterUntilItExpires() {
        Identity identity = new Identity("梧桐", Role.ADMINISTRATOR);
        String session = authenticator.issueSession(identity, null, Duration.ofHours(1));

        assertThat(createAuthenticator(peerToken).authenticateToken(session).identity())
                .isEqualTo(identity);
        assertUnauthenticated(() -> createAuthenticator(Token.generate()).authenticateToken(session));
        now = now.plus(Duration.ofMinutes(59));
        String exchanged = authenticator.exchangeToken(session);
        now = now.plus(Duration.ofMinutes(1));
        assertUnauthenticated(() -> authenticator.authenticateToken(exchanged));
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void boundsTheSessionsThatWaitForAQuorum() {
        InMemoryRevocations revocations = new InMemoryRevocations();
        revocations.quorum = new CompletableFuture<>();
        Authenticator blocked =
                new Authenticator(Credentials.of(peerToken, List.copyOf(users.values())), revocations, () -> now);
        String session = blocked.exchangeToken(token.value());
        for (int count = 0; count < Authenticator.MAX_WAITING_SESSION_COUNT; count++) {
            new Thread(() -> blocked.authenticateToken(session)).start();
        }
        await().forever().until(() -> revocations.waitingCount.get() == Authenticator.MAX_WAITING_SESSION_COUNT);

        assertThatThrownBy(() -> blocked.authenticateToken(session)).hasMessageContaining("no quorum");
        assertThat(blocked.authenticateToken(token.value()).identity()).isEqualTo(ALICE);
        revocations.quorum.complete(true);
    }

    @Test
    void signOutEndsEveryEncodingOfOneSession() {
        for (String name : List.of("a", "ab", "abc")) {
            String session =
                    authenticator.issueSession(new Identity(name, Role.ADMINISTRATOR), null, Duration.ofHours(1));
            String padded =
                    session + "=".repeat(Math.floorMod(SessionCipher.TOKEN_PREFIX.length() - session.length(), 4));
            assertThat(authenticator.authenticateToken(padded).identity().name())
                    .isEqualTo(name);

            authenticator.revokeSession(session);

            assertUnauthenticated(() -> authenticator.authenticateToken(session));
            assertUnauthenticated(() -> authenticator.exchangeToken(padded));
        }
    }

    @Test
    void signOutSucceedsAcrossAnElection() {
        InMemoryRevocations revocations = new InMemoryRevocations();
        revocations.remainingFailureCount.set(2);
        Authenticator follower =
                new Authenticator(Credentials.of(peerToken, List.copyOf(users.values())), revocations, () -> now);
        String session = follower.exchangeToken(token.value());

        follower.revokeSession(session);

        assertUnauthenticated(() -> follower.authenticateToken(session));
    }

    @Test
    void recoveryEndsEverySessionBecauseItsSignOutMayBeLost() {
        InMemoryRevocations revocations = new InMemoryRevocations();
        Authenticator recovered =
                new Authenticator(Credentials.of(peerToken, List.copyOf(users.values())), revocations, () -> now);
        List<String> sessions = List.of(
                recovered.exchangeToken(token.value()), recovered.issueSession(ALICE, null, Duration.ofHours(1)));

        revocations.epoch = 7;

        sessions.forEach(session -> assertUnauthenticated(() -> recovered.authenticateToken(session)));
        assertThat(recovered
                        .authenticateToken(recovered.exchangeToken(token.value()))
                        .identity())
                .isEqualTo(ALICE);
    }

    @Test
    void endsASessionWithItsPermanentToken() {
        String session = authenticator.exchangeToken(token.value());
        assertThat(authenticator.authenticateToken(session).identity()).isEqualTo(ALICE);

        users.clear();

        assertUnauthenticated(() -> authenticator.authenticateToken(session));
    }

    @Test
    void refusesEveryTruncationOfASession() {
        String session = authenticator.exchangeToken(token.value());

        IntStream.range(0, session.length())
                .forEach(length ->
                        assertUnauthenticated(() -> authenticator.authenticateToken(session.substring(0, length))));
    }

    @Test
    void redeemsACodeOnceAndOnlyWithinItsLifetime() {
        SignInLinks links = new SignInLinks("node.1", () -> now);
        String code = links.createCode("session");
        String expiringCode = links.createCode("session");

        assertThat(SignInLinks.getIssuerId(code)).isEqualTo("node.1");
        assertThat(links.redeemCode(code)).isEqualTo("session");
        assertUnauthenticated(() -> links.redeemCode(code));
        now = now.plus(SignInCode.LIFETIME).plusMillis(1);
        assertUnauthenticated(() -> links.redeemCode(expiringCode));
    }

    @Test
    void sessionFromTheCodeHostNeedsItsConfirmation() {
        Authenticator disconnected = createAuthenticator(Token.generate());
        String session = disconnected.issueSession(ALICE, new OAuthClient.Grant("access", ""), Duration.ofHours(1));
        assertUnauthenticated(() -> disconnected.authenticateToken(session));
    }

    private Authenticator createAuthenticator(Token key) {
        return new Authenticator(
                new Credentials(PeerTokens.of(key), Optional.empty(), () -> users, Map::of),
                new InMemoryRevocations(),
                () -> now);
    }

    private static void assertUnauthenticated(Runnable call) {
        assertThatThrownBy(call::run).hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    }
}
