package io.mergeq.codehost;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonClientTest {
    private final AtomicInteger requestCount = new AtomicInteger();
    private HttpServer server;

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void requestsResumeAfterTheDelayThatTheHostNamed() throws IOException {
        JsonClient client = startServer(403, Map.of("Retry-After", "1"), "{}");
        long startedAtMs = System.currentTimeMillis();
        await().untilAsserted(() -> {
            assertThatThrownBy(() -> client.getJson("/")).isInstanceOf(CodeHostException.class);
            assertThat(requestCount).hasValue(2);
        });
        assertThat(System.currentTimeMillis() - startedAtMs).isGreaterThanOrEqualTo(1_000);
    }

    @Test
    void exhaustedAllowanceStopsRequestsBeforeOneIsRefused() throws IOException {
        JsonClient client = startServer(
                200,
                Map.of(
                        "X-RateLimit-Remaining",
                        "0",
                        "X-RateLimit-Reset",
                        Long.toString(Instant.now().getEpochSecond() + 600)),
                "{}");
        client.getJson("/");
        assertThatThrownBy(() -> client.getJson("/")).hasMessageContaining("rate limit");
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void shortPageDoesNotEndAListWithALargerTotal() throws IOException {
        assertThat(startServer(200, Map.of("X-Total-Count", "5"), "[1]").listPages("/?limit=2", 2, ""))
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"'[1, 2]', 2", "'[1, 2, 3]', 3"})
    @Timeout(10)
    void routeWithoutPagesIsListedOnce(String body, int expectedSize) throws IOException {
        assertThat(startServer(200, Map.of(), body).listPages("/?limit=2", 2, ""))
                .hasSize(expectedSize);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 2", "unknown, 2"})
    void emptyArrayIsReadAgainUnlessItsTotalIsZero(String total, int expectedRequestCount) throws IOException {
        assertThat(startServer(200, Map.of("X-Total-Count", total), "[]").listElements("/"))
                .isEmpty();
        assertThat(requestCount).hasValue(expectedRequestCount);
    }

    @Test
    void pageOfAProxyIsAnError() throws IOException {
        JsonClient client = startServer(200, Map.of(), "<html>Sign in</html>");
        assertThatThrownBy(() -> client.findJson("/"))
                .isInstanceOf(CodeHostException.class)
                .hasMessageContaining("not JSON");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{}", "true"})
    void responseWithoutAnArrayIsNoEmptyList(String body) throws IOException {
        JsonClient client = startServer(200, Map.of(), body);
        assertThatThrownBy(() -> client.listPages("/?limit=2", 2, "")).isInstanceOf(CodeHostException.class);
        assertThatThrownBy(() -> client.listElements("/")).isInstanceOf(CodeHostException.class);
    }

    @ParameterizedTest
    @CsvSource({"Reference does not exist, OK", "Cannot delete this branch, UNKNOWN"})
    void refusedDeletionOfARefIsNotTakenForItsAbsence(String message, SetupRequirement.State expectedState)
            throws IOException {
        assertThat(SetupChange.forCreation("the fence", "/git/refs/heads/fence")
                        .undoChange(startServer(422, Map.of(), message))
                        .state())
                .isEqualTo(expectedState);
    }

    private JsonClient startServer(int status, Map<String, String> headers, String body) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                requestCount.incrementAndGet();
                headers.forEach(exchange.getResponseHeaders()::add);
                exchange.sendResponseHeaders(status, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
        server.start();
        return new JsonClient("http://127.0.0.1:" + server.getAddress().getPort(), () -> "token");
    }
}
