package io.mergeq.codehost.signin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.sun.net.httpserver.HttpServer;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.Role;
import io.mergeq.config.SignInConfig;
import io.mergeq.config.Token;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AccountVerifierTest {
    private static final OAuthClient.Grant GRANT = new OAuthClient.Grant("first", "refresh");

    private final Map<String, String> bodiesByPath = new ConcurrentHashMap<>();
    private final AtomicLong timeNs = new AtomicLong();
    private volatile String validToken = "first";
    private volatile boolean available = true;
    private final Map<String, CodeHostConfig> repositories = new ConcurrentHashMap<>();
    private CodeHostConfig host;
    private HttpServer server;
    private AccountVerifier verifier;

    @BeforeEach
    void startHostWithARenamedRepository() throws IOException {
        bodiesByPath.putAll(Map.of(
                "/api/v1/user",
                "{\"login\": \"ada\"}",
                "/api/v1/repos/acme/renamed",
                "{\"private\": true, \"permissions\": {\"pull\": true}}",
                "/api/v1/user/teams?page=1",
                "[{\"name\": \"Owners\", \"organization\": {\"username\": \"acme\"}}]",
                "/login/oauth/access_token",
                "{\"access_token\": \"second\"}"));
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                String path = exchange.getRequestURI().toString();
                boolean authorized = path.startsWith("/login")
                        || exchange.getRequestHeaders()
                                .getFirst("Authorization")
                                .endsWith(validToken);
                exchange.getResponseHeaders().add("Location", "/api/v1/repos/acme/renamed");
                exchange.sendResponseHeaders(
                        !available
                                ? 503
                                : !authorized
                                        ? 401
                                        : path.endsWith("/app") ? 301 : bodiesByPath.containsKey(path) ? 200 : 404,
                        0);
                exchange.getResponseBody()
                        .write(bodiesByPath.getOrDefault(path, "").getBytes(UTF_8));
            }
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        SignInConfig application = new SignInConfig("client", Token.generate(), Optional.of("acme/Owners"));
        host = new CodeHostConfig(
                CodeHostConfig.Type.GITEA,
                url,
                "acme/app",
                "mergeq",
                url,
                Token.generate(),
                Duration.ofHours(1),
                new CodeHostCredentials.AccessToken(Token.generate()),
                Optional.of(application),
                CodeHostConfig.Mode.LIVE);
        verifier = new AccountVerifier(new OAuthClient(host, application, url, () -> repositories), new Ticker() {
            @Override
            public long read() {
                return timeNs.get();
            }
        });
    }

    @Test
    void userHasOnlyTheFurtherRepositoriesThatTheHostLists() throws SignInException {
        for (String name : List.of("written", "read", "public", "hidden")) {
            repositories.put(
                    name,
                    new CodeHostConfig(
                            host.type(),
                            host.url(),
                            "acme/" + name,
                            host.label(),
                            host.publicUrl(),
                            host.webhookSecret(),
                            host.pollInterval(),
                            host.credentials(),
                            Optional.empty(),
                            host.mode()));
        }
        bodiesByPath.remove("/api/v1/repos/acme/renamed");
        bodiesByPath.put("/api/v1/user/repos?limit=50&page=1", """
                [{"full_name": "Acme/written", "private": false, "permissions": {"pull": true, "push": true}},
                 {"full_name": "acme/read", "private": true, "permissions": {"pull": true}},
                 {"full_name": "acme/public", "private": false, "permissions": {"pull": true}},
                 {"full_name": "acme/unrelated", "private": true, "permissions": {"pull": true}}]""");

        assertThat(verifier.verifyAccount(GRANT).permissions())
                .isEqualTo(Map.of("written", OAuthClient.Permission.WRITE, "read", OAuthClient.Permission.READ));
    }

    @AfterEach
    void stopHost() {
        server.stop(0);
    }

    @Test
    void revokedRightsEndAfterTheMaximumAge() throws SignInException {
        assertThat(verifyLater().role()).isEqualTo(Role.ADMINISTRATOR);
        bodiesByPath.put("/api/v1/user/teams?page=1", "[]");
        assertThat(verifier.verifyAccount(GRANT).role()).isEqualTo(Role.ADMINISTRATOR);
        assertThat(verifyLater().role()).isEqualTo(Role.SUBMITTER);
        bodiesByPath.remove("/api/v1/repos/acme/renamed");
        assertThatThrownBy(this::verifyLater).matches(failure -> !((SignInException) failure).isOutage());
    }

    @Test
    void sessionOutlastsAnOutageAndItsAccessToken() throws SignInException {
        available = false;
        assertThatThrownBy(this::verifyLater).matches(failure -> ((SignInException) failure).isOutage());
        available = true;
        validToken = "second";
        assertThat(verifyLater().login()).isEqualTo("ada");
    }

    private OAuthClient.Account verifyLater() throws SignInException {
        timeNs.addAndGet(AccountVerifier.MAX_ACCOUNT_AGE.toNanos());
        return verifier.verifyAccount(GRANT);
    }
}
