package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.assertErrorCode;
import static io.mergeq.coordinator.http.ServerFixture.createRequest;
import static io.mergeq.coordinator.http.ServerFixture.parseError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.api.ApiError;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerCredential;
import io.mergeq.coordinator.ServiceUnavailableException;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpServerTest {
    private final ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 10);

    @AutoClose
    private final ServerFixture server = new ServerFixture(cluster);

    @Test
    void requiresTokenOfUser() throws IOException {
        for (String path : List.of("/v1/queue", "/v1/cluster", "/v1/events", "/v1/changes", "/v1/changes/a")) {
            assertThat(parseError(server.sendAnonymousGet(path)).code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        }
        for (Token token : List.of(
                Token.generate(), cluster.createToken(WorkerCredential.Kind.WORKER, "worker"), cluster.peerToken())) {
            assertErrorCode(
                    ErrorCode.UNAUTHENTICATED, () -> server.createClient(token).submitChange(createRequest("a", "x")));
        }
    }

    @Test
    void letsOnlySubmitterOrAdministratorCancel() {
        server.client.submitChange(createRequest("a", "x"));
        assertErrorCode(
                ErrorCode.PERMISSION_DENIED, () -> server.createClient("bob").cancelChange("a"));
        assertThat(server.createClient("admin").cancelChange("a").state()).isEqualTo(ChangeState.CANCELLED);
        assertThat(server.client.cancelChange("a").verdict().actor()).isEqualTo("admin");
    }

    @Test
    void namesAwaitedPeersWithoutCredentials() {
        assertThat(server.sendAnonymousGet("/readyz").statusCode()).isEqualTo(200);
        server.service.awaitedPeerIds = List.of("coordinator-2");
        HttpResponse<String> readiness = server.sendAnonymousGet("/readyz");
        assertThat(readiness.statusCode()).isEqualTo(503);
        assertThat(readiness.body()).contains("\"waiting_for_peers\":[\"coordinator-2\"]");
        assertThat(server.sendAnonymousGet("/healthz").statusCode()).isEqualTo(200);
    }

    @RepeatedTest(20)
    void sendsNoInternalErrorWhileStopping() {
        server.client.submitChange(createRequest("a", "x"));
        List<CompletableFuture<HttpResponse<String>>> polls = Stream.generate(
                        () -> server.startGet("/v1/changes/a?wait_ms=25000"))
                .limit(300)
                .toList();
        server.awaitLongPolls(polls.size());

        // The polls' responses are written while the server stops.
        server.client.cancelChange("a");
        server.close();

        assertThat(polls)
                .extracting(poll -> poll.thenApply(HttpResponse::statusCode)
                        .exceptionally(closed -> 503)
                        .join())
                .isSubsetOf(200, 503);
    }

    @Test
    void usesErrorBodyForRoutingFailures() throws IOException {
        assertThat(parseError(server.sendGet("/v2/queue")).code()).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(parseError(server.sendPost("/v1/queue", "{}")).code()).isEqualTo(ErrorCode.METHOD_NOT_ALLOWED);
        assertThat(server.sendGet("/v1/changes/a/cancel").headers().allValues("Allow"))
                .containsExactly("POST");
        assertThat(parseError(server.sendGet("/v1/changes/%00")).code()).isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void givesRetryHintWithoutQuorum() throws IOException {
        server.service.quorum = CompletableFuture.failedFuture(
                new ServiceUnavailableException(ServiceUnavailableException.Reason.UNAVAILABLE, "no leader"));
        assertThat(parseError(server.sendGet("/v1/queue")))
                .isEqualTo(new ApiError(ErrorCode.UNAVAILABLE, "no leader", null, 100L));
    }

    @Test
    void refusesWritesBeyondConcurrencyLimitAndRecovers() throws IOException {
        server.service.quorum = new CompletableFuture<>();
        HttpRequest write = server.createBuilder("/v1/queue/pause", "admin")
                .POST(HttpRequest.BodyPublishers.ofString("{\"reason\":\"test\"}"))
                .build();
        List<CompletableFuture<HttpResponse<String>>> blocked = Stream.generate(
                        () -> ServerFixture.HTTP.sendAsync(write, HttpResponse.BodyHandlers.ofString()))
                .limit(ApiLimits.MAX_REQUESTS_IN_FLIGHT)
                .toList();
        await().atMost(Duration.ofSeconds(60)).until(() -> server.service.readCount.get() == blocked.size());

        assertThat(parseError(server.sendPost("/v1/sessions", "")).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(server.sendAnonymousGet("/healthz").statusCode()).isEqualTo(200);

        server.service.quorum.complete(null);
        assertThat(blocked).allMatch(response -> response.join().statusCode() == 200);
        assertThat(server.sendPost("/v1/sessions", "").statusCode()).isEqualTo(200);
    }

    @Test
    void servesWritesWhileManyReadsWaitForTheReadCopy() {
        server.client.submitChange(createRequest("a", "x"));
        server.service.readCopyGate = new CompletableFuture<>();
        List<CompletableFuture<HttpResponse<String>>> blocked = Stream.of(
                        "changes", "changes/a", "changes/a/explanation", "change-search", "statistics", "cluster")
                .flatMap(route -> Stream.generate(() -> server.startGet("/v1/" + route))
                        .limit(ApiLimits.MAX_REQUESTS_IN_FLIGHT / 2))
                .toList();
        await().atMost(Duration.ofSeconds(60)).until(() -> server.service.readCopyGate.getNumberOfDependents() > 0);

        server.client.submitChange(createRequest("b", "x"));
        assertThat(server.client.cancelChange("b").state()).isEqualTo(ChangeState.CANCELLED);
        assertThat(blocked)
                .noneMatch(response -> response.isDone() && response.join().statusCode() == 200);

        server.service.readCopyGate.complete(null);
        // On a slow machine, a read can exceed its time in the queue.
        assertThat(blocked).map(response -> response.join().statusCode()).isSubsetOf(200, 429);
        assertThat(server.client.getChange("a").submitter()).isEqualTo("alice");
    }

    @Test
    void endsLongPollsWithRetryableErrorWhenStopping() {
        List<CompletableFuture<HttpResponse<String>>> polls = Stream.generate(
                        () -> server.startGet("/v1/events?cursor=1&wait_ms=25000"))
                .limit(20)
                .toList();
        server.awaitLongPolls(polls.size());

        server.close();

        assertThat(polls)
                .noneMatch(poll -> poll.handle((response, failure) -> failure == null && response.statusCode() == 500)
                        .join());
    }

    @Test
    void servesTls(@TempDir Path directory) throws IOException {
        ClusterDefinition secureCluster =
                ClusterDefinition.createOnFreePorts(1, 7).withTls(directory);
        assertThat(secureCluster.createClientConfig().urls().get(0)).hasScheme("https");
        try (ServerFixture secureServer = new ServerFixture(secureCluster)) {
            assertThat(secureServer.client.getQueueSummary().budget()).isEqualTo(7);
            URI url = secureCluster.createClientConfig().urls().get(0);
            QueueClient withoutTrust =
                    new QueueClient(new ClientConfig(List.of(url), Token.generate(), Optional.empty()));
            await().atMost(Duration.ofSeconds(60))
                    .untilAsserted(() -> assertThatThrownBy(() -> withoutTrust.getNodeStatus(url))
                            .hasMessageContaining("tls.trusted_certificate"));
        }
    }

    @Test
    void refusesMalformedEscapeInsteadOfIgnoringItsParameter() throws IOException {
        HttpRequest request = server.createBuilder("/v1/changes", "alice").build();
        // URI rejects this request target.
        try (Socket socket = new Socket(request.uri().getHost(), request.uri().getPort())) {
            String authorization = request.headers().firstValue("Authorization").orElseThrow();
            socket.getOutputStream()
                    .write(("GET /v1/changes?author=100% HTTP/1.0\r\nAuthorization: " + authorization + "\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));

            assertThat(socket.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .contains(" 400 ", "author must be percent-encoded UTF-8");
        }
    }

    @Test
    void mapsJettysUnavailableStatusToARetryableCode() {
        assertThat(ProtocolErrorHandler.getErrorCode(503)).isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
