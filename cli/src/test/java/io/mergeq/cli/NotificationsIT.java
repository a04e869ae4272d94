package io.mergeq.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ReceiverList;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.NotificationsFile;
import io.mergeq.config.PrivateFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Notifies two receivers on loopback from a cluster of real processes. The receiver {@code dead} never accepts a notification. */
class NotificationsIT {
    private static final String PATH_SECRET = "T0-B0-hidden-path";
    private static final byte[] KEY = "a signing key of 32 bytes length".getBytes(UTF_8);
    private static final String ENCODED_KEY = Base64.getEncoder().encodeToString(KEY);

    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private volatile int chatStatus = 200;
    private HttpServer receivers;

    @TempDir
    private Path directory;

    @AutoClose
    private ProcessCluster cluster;

    private QueueClient client;

    private record Request(Headers headers, String text, JsonNode body, int status) {}

    @BeforeEach
    void startCluster() throws IOException {
        receivers = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receivers.createContext("/", this::handleRequest);
        receivers.start();
        cluster = ProcessCluster.start(directory, "--workers", 2, "--budget", 8);
        client = cluster.createClient();
    }

    @AfterEach
    void stopReceivers() {
        receivers.stop(0);
    }

    @Test
    void deliversThroughALeaderKillAndARestartWithStableIds() throws IOException {
        failChange("earlier");
        addReceivers();
        assertThat(cluster.runCommand("notifications", "test", "chat")
                        .assertSuccess()
                        .standardOutput())
                .contains("to chat was delivered");
        CommandResult deadResult = cluster.runCommand("notifications", "test", "dead");
        assertThat(deadResult.exitStatus()).isEqualTo(ExitStatus.NEGATIVE_RESULT);
        assertThat(deadResult.standardOutput()).contains("failed: status 404");

        refuseNotification("before-kill");
        cluster.killNode(cluster.findLeader());
        chatStatus = 200;
        failChange("after-kill");
        awaitDelivery("after-kill");

        refuseNotification("before-restart");
        cluster.killAllNodes();
        chatStatus = 200;
        cluster.restartStoppedNodes();
        awaitDelivery("before-restart");

        assertThat(requests.stream()
                        .filter(request ->
                                request.status() == 200 && request.body().has("change"))
                        .map(request -> request.body().get("change").asText())
                        .distinct())
                .containsExactly("before-kill", "after-kill", "before-restart");
        for (String change : List.of("before-kill", "before-restart")) {
            assertThat(streamRequests(change)
                            .map(request -> request.headers().getFirst("webhook-id"))
                            .distinct())
                    .hasSize(1);
        }
        assertThat(streamRequests("after-kill"))
                .allSatisfy(request ->
                        assertThat(request.body().get("text").asText()).contains("\"&lt;!channel&gt; &amp; more\""));
        assertThat(requests).allSatisfy(NotificationsIT::assertSigned);

        ProcessCluster.waitUntil(
                "the notification of the dead receiver's problem",
                () -> requests.stream()
                        .anyMatch(request -> request.text().contains("receiver dead fails: status 404")));
        assertThat(cluster.runCommand("notifications", "list").assertSuccess().standardOutput())
                .containsPattern("chat +active +yes +default +change_failed, problem_began")
                .doesNotContain(PATH_SECRET, ENCODED_KEY);
        assertThat(cluster.runCommand("notifications", "discard", "dead")
                        .assertSuccess()
                        .standardOutput())
                .contains("Discarded");
        cluster.stopAllNodes();
        assertOnlyConfigurationHasSecrets();
        assertThat(directory.resolve("coordinator-1/node.log")).content().doesNotContain("CompositeMeterRegistry");
    }

    private void addReceivers() throws IOException {
        String url = "http://127.0.0.1:" + receivers.getAddress().getPort() + "/" + PATH_SECRET;
        for (int number = 1; number <= 3; number++) {
            PrivateFiles.replaceFile(
                    directory.resolve("coordinator-" + number).resolve(NotificationsFile.FILE_NAME),
                    """
                    format: mergeq-notifications/1
                    receivers:
                      - name: chat
                        url: %1$s/chat
                        secret: whsec_%2$s
                        events: [change_failed, problem_began]
                        queues: [default]
                      - name: dead
                        url: %1$s/dead
                    """.formatted(url, ENCODED_KEY));
        }
        ProcessCluster.waitUntil(
                "two active receivers",
                () -> client.getNotifications().listReceivers().receivers().stream()
                                .filter(receiver -> receiver.state() == ReceiverList.ReceiverState.ACTIVE)
                                .count()
                        == 2);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String text = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            int status = 404;
            if (exchange.getRequestURI().getPath().endsWith("/chat")) {
                status = chatStatus;
                requests.add(new Request(exchange.getRequestHeaders(), text, ApiJson.MAPPER.readTree(text), status));
            }
            // Some servers repeat the path in an error, which must not reach a log.
            byte[] body = exchange.getRequestURI().getPath().getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private void failChange(String id) {
        client.submitChange(new SubmitRequest(
                id,
                null,
                "<!channel> & more",
                List.of(id),
                1,
                null,
                SimulationSpec.of(0.01, 0, List.of(Defect.of(id)))));
        assertThat(Changes.waitForFinalState(client, id)).isEqualTo(ChangeState.FAILED);
    }

    /** Leaves the notification of the change {@code id} undelivered. A problem or a repetition may precede it, and is refused instead. */
    private void refuseNotification(String id) {
        int requestCount = requests.size();
        chatStatus = 503;
        failChange(id);
        ProcessCluster.waitUntil(
                "a refused notification",
                () -> requests.stream().skip(requestCount).anyMatch(request -> request.status() == 503));
    }

    private void awaitDelivery(String change) {
        ProcessCluster.waitUntil(
                "the notification of " + change,
                () -> streamRequests(change).anyMatch(request -> request.status() == 200));
    }

    private Stream<Request> streamRequests(String change) {
        return requests.stream()
                .filter(request -> request.body().path("change").asText().equals(change));
    }

    private static void assertSigned(Request request) {
        String id = request.headers().getFirst("webhook-id");
        String content = id + "." + request.headers().getFirst("webhook-timestamp") + "." + request.text();
        byte[] digest = Hashing.hmacSha256(KEY).hashString(content, UTF_8).asBytes();
        assertThat(request.headers().getFirst("webhook-signature"))
                .isEqualTo("v1," + Base64.getEncoder().encodeToString(digest));
        assertThat(request.body().get("id").asText()).isEqualTo(id);
    }

    /** Reads the logs, and the replicated data from which a backup is made. */
    private void assertOnlyConfigurationHasSecrets() throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                String content = Files.readString(file, ISO_8859_1);
                assertThat(content.contains(PATH_SECRET) || content.contains(ENCODED_KEY))
                        .as("whether %s has a secret", file)
                        .isEqualTo(file.endsWith(NotificationsFile.FILE_NAME));
            }
        }
    }
}
