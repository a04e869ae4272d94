package io.mergeq.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Token;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WebhookRoutesTest {
    private static final URI UNUSED_URL = URI.create("https://unused.invalid");
    private static final CodeHostConfig CODE_HOST = new CodeHostConfig(
            CodeHostConfig.Type.GITEA,
            UNUSED_URL,
            "owner/name",
            CodeHostConfig.DEFAULT_LABEL,
            UNUSED_URL,
            Token.generate(),
            Duration.ofSeconds(10),
            new CodeHostCredentials.AccessToken(Token.generate()),
            Optional.empty(),
            CodeHostConfig.Mode.LIVE);

    private final CoordinatorConfig config =
            ClusterDefinition.createOnFreePorts(1, 10).createCoordinatorConfig(0, Path.of("unused"));
    private final InMemoryMembershipService members = new InMemoryMembershipService(config.peers());
    private final InMemoryQueueService service = new InMemoryQueueService();
    private final List<Javalin> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(Javalin::stop);
    }

    @Test
    void forwardsToALeaderThatTheConfigurationDoesNotList() throws Exception {
        CompletableFuture<WebhookHint> leaderHint = new CompletableFuture<>();
        members.announcedUrls.put(service.getNodeStatus().leaderId().orElseThrow(), startServer(leaderHint::complete));
        byte[] body = "{\"pull_request\": {\"number\": 7}}".getBytes(UTF_8);
        HttpRequest request = HttpRequest.newBuilder(startServer(hint -> false).resolve(WebhookHint.PATH))
                .header(WebhookHint.SIGNATURE_HEADER, WebhookHint.computeSignature(CODE_HOST.webhookSecret(), body))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();

        assertThat(ServerFixture.HTTP
                        .send(request, HttpResponse.BodyHandlers.discarding())
                        .statusCode())
                .isEqualTo(204);
        assertThat(leaderHint).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(new WebhookHint(7, false, ""));
    }

    private URI startServer(Predicate<WebhookHint> hintReceiver) {
        WebhookRoutes routes = new WebhookRoutes(new PeerDirectory(config, members), CODE_HOST, service, hintReceiver);
        Javalin server = Javalin.create(settings -> routes.registerRoutes(settings.routes));
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.start("127.0.0.1", 0).port());
    }
}
