package io.mergeq.api.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SubmitResponse;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.Token;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FailoverTransportTest {
    private static final String SUCCESS_BODY = "{\"id\":\"a\",\"added_in_later_version\":1}";
    private static final ApiRequest REQUEST = ApiRequest.createPost("/v1/changes", Map.of());
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

    private final List<Closeable> servers = new ArrayList<>();
    private final List<String> requestedPaths = new CopyOnWriteArrayList<>();

    private record Reply(int status, String body) {
        static Reply forError(ErrorCode code) {
            return new Reply(code.getHttpStatus(), ApiJson.formatJson(new ApiException(code, code.name()).getError()));
        }
    }

    @AfterEach
    void closeServers() throws IOException {
        for (Closeable server : servers) {
            server.close();
        }
    }

    @Test
    void skipsPausedAndUnavailableCoordinators() throws IOException {
        FailoverTransport transport = createTransport(
                LONG_TIMEOUT,
                startPausedServer(),
                startFailingServer(ErrorCode.UNAVAILABLE),
                startFailingServer(ErrorCode.INTERNAL),
                startServer(502, "<html>", Duration.ZERO),
                startServer(200, SUCCESS_BODY, Duration.ZERO));
        assertThat(transport.sendRequest(REQUEST, SubmitResponse.class).id()).isEqualTo("a");
    }

    @Test
    void failsOverWhenWriteToPausedCoordinatorBlocks() throws IOException {
        FailoverTransport transport =
                createTransport(LONG_TIMEOUT, startPausedServer(), startServer(200, SUCCESS_BODY, Duration.ZERO));
        ApiRequest request = ApiRequest.createPost("/v1/changes", "x".repeat(16 << 20));
        assertThat(transport.sendRequest(request, SubmitResponse.class).id()).isEqualTo("a");
    }

    @Test
    void extendsAttemptTimeoutForSlowCluster() throws IOException {
        FailoverTransport transport =
                createTransport(LONG_TIMEOUT, startServer(200, SUCCESS_BODY, Duration.ofMillis(900)));
        assertThat(transport.sendRequest(REQUEST, SubmitResponse.class).id()).isEqualTo("a");
    }

    @Test
    void throwsPermanentErrorUnchanged() throws IOException {
        FailoverTransport transport = createTransport(
                LONG_TIMEOUT,
                startFailingServer(ErrorCode.OVERLOADED),
                startFailingServer(ErrorCode.CONFLICTING_CONTENT));
        assertThatThrownBy(() -> transport.sendRequest(REQUEST, SubmitResponse.class))
                .isInstanceOf(ApiException.class)
                .hasMessage("CONFLICTING_CONTENT");
    }

    @Test
    @Timeout(30)
    void throwsInternalErrorOfEveryCoordinatorWithoutRetrying() throws IOException {
        FailoverTransport transport = createTransport(
                LONG_TIMEOUT, startFailingServer(ErrorCode.INTERNAL), startFailingServer(ErrorCode.INTERNAL));
        assertThatThrownBy(() -> transport.sendRequest(REQUEST, SubmitResponse.class))
                .hasMessage("INTERNAL");
    }

    @Test
    void namesEveryCoordinatorAfterRetryTimeout() throws IOException {
        URI paused = startPausedServer();
        URI unavailable = startFailingServer(ErrorCode.UNAVAILABLE);
        assertThatThrownBy(() ->
                        createTransport(Duration.ZERO, paused, unavailable).sendRequest(REQUEST, SubmitResponse.class))
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE))
                .hasMessageContainingAll(paused.toString(), unavailable.toString());
    }

    @Test
    void prefersARefusalBecauseOfLoadAfterRetryTimeout() throws IOException {
        URI stopped = startPausedServer();
        URI full = startFailingServer(ErrorCode.QUEUE_FULL);
        URI unavailable = startFailingServer(ErrorCode.UNAVAILABLE);
        servers.get(0).close();

        assertThatThrownBy(
                        () -> createTransport(Duration.ZERO, stopped, full).sendRequest(REQUEST, SubmitResponse.class))
                .hasMessage("QUEUE_FULL");
        assertThatThrownBy(() -> createTransport(Duration.ZERO, unavailable, full)
                        .sendRequest(ApiRequest.createGet("/v1/queue"), SubmitResponse.class))
                .hasMessage("QUEUE_FULL");
    }

    @Test
    void doesNotDenyTheEffectOfAWriteThatAnotherAttemptMayApply() throws IOException {
        URI full = startFailingServer(ErrorCode.QUEUE_FULL);
        for (URI other : List.of(startPausedServer(), startFailingServer(ErrorCode.UNAVAILABLE))) {
            assertThatThrownBy(() ->
                            createTransport(Duration.ZERO, other, full).sendRequest(REQUEST, SubmitResponse.class))
                    .isInstanceOfSatisfying(
                            ApiException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE))
                    .hasMessageContaining("QUEUE_FULL");
        }
    }

    @Test
    void reportsOutageAsRetryableDespiteOneInternalError() throws IOException {
        FailoverTransport transport = createTransport(
                Duration.ZERO, startFailingServer(ErrorCode.INTERNAL), startFailingServer(ErrorCode.UNAVAILABLE));

        assertThatThrownBy(() -> transport.sendRequest(REQUEST, SubmitResponse.class))
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE))
                .hasMessageContaining("INTERNAL");
    }

    @Test
    void waitsBeyondRetryTimeoutForWorkInProgress() throws IOException {
        URI url = startServer(
                index -> index < 3 ? Reply.forError(ErrorCode.IN_PROGRESS) : new Reply(200, SUCCESS_BODY),
                Duration.ZERO);

        assertThat(createTransport(Duration.ZERO, url)
                        .sendRequest(REQUEST, SubmitResponse.class)
                        .id())
                .isEqualTo("a");
    }

    @Test
    @Timeout(30)
    void reportsErrorThatFollowsEveryPeriodOfWork() throws IOException {
        URI url = startServer(
                index -> Reply.forError(index % 2 == 0 ? ErrorCode.IN_PROGRESS : ErrorCode.UNAVAILABLE), Duration.ZERO);

        assertThatThrownBy(() -> createTransport(Duration.ofSeconds(2), url).sendRequest(REQUEST, SubmitResponse.class))
                .hasMessageContaining("UNAVAILABLE");
    }

    @Test
    void keepsThePathOfACoordinatorUrl() throws IOException {
        URI url = startServer(200, SUCCESS_BODY, Duration.ZERO).resolve("/queue");

        createTransport(LONG_TIMEOUT, url).sendRequest(REQUEST, SubmitResponse.class);

        assertThat(requestedPaths).containsOnly("/queue/v1/changes");
    }

    @Test
    void waitsForAReportThatReadsTheHistoryWithoutRepeatingIt() throws IOException {
        URI url = startServer(index -> Reply.forError(ErrorCode.NOT_FOUND), Duration.ofMillis(1_200));
        QueueClient client = new QueueClient(new ClientConfig(List.of(url), Token.generate(), Optional.empty()));

        assertThatThrownBy(() -> client.getStatistics(0L, null)).hasMessage("NOT_FOUND");
        assertThat(requestedPaths).containsExactly("/v1/statistics");
    }

    @Test
    void doesNotReadAnErrorBodyAsANodeStatus() throws IOException {
        URI url = startFailingServer(ErrorCode.UNAVAILABLE);
        QueueClient client = new QueueClient(new ClientConfig(List.of(url), Token.generate(), Optional.empty()));

        assertThatThrownBy(() -> client.getNodeStatus(url)).isInstanceOf(ApiException.class);
    }

    private static FailoverTransport createTransport(Duration retryTimeout, URI... coordinators) {
        return new FailoverTransport(List.of(coordinators), 0, new HttpTransport("token", null), retryTimeout);
    }

    /** Returns a socket that completes the TCP handshake and never reads, like that of a stopped process. */
    private URI startPausedServer() throws IOException {
        ServerSocket socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        servers.add(socket);
        return URI.create("http://localhost:" + socket.getLocalPort());
    }

    private URI startFailingServer(ErrorCode code) throws IOException {
        return startServer(index -> Reply.forError(code), Duration.ZERO);
    }

    private URI startServer(int status, String body, Duration delay) throws IOException {
        return startServer(index -> new Reply(status, body), delay);
    }

    private URI startServer(IntFunction<Reply> repliesByIndex, Duration delay) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                requestedPaths.add(exchange.getRequestURI().getPath());
                exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
                Thread.sleep(delay.toMillis());
                Reply reply = repliesByIndex.apply(requestCount.getAndIncrement());
                exchange.sendResponseHeaders(reply.status(), 0);
                exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
        server.start();
        servers.add(() -> server.stop(0));
        return URI.create("http://localhost:" + server.getAddress().getPort());
    }
}
