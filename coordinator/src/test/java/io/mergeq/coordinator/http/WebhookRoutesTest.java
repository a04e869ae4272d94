package io.mergeq.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import io.mergeq.api.ApiException;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Token;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.queues.QueueServices;
import io.mergeq.core.model.QueueName;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WebhookRoutesTest {
    private static final URI UNUSED_URL = URI.create("https://unused.invalid");
    private static final Token APP_SECRET = Token.generate();
    private static final Map<String, CodeHostConfig> HOSTS = Map.of(
            "", createHost("owner/name", Token.generate()),
            "tools", createHost("owner/tools", APP_SECRET),
            "docs", createHost("owner/docs", APP_SECRET));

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
        members.announcedUrls.put(
                service.getNodeStatus().leaderId().orElseThrow(),
                startServer((repository, hint) -> repository.equals("docs") && leaderHint.complete(hint)));

        assertThat(sendWebhook(startServer((repository, hint) -> false), APP_SECRET, "owner/docs"))
                .isEqualTo(204);
        assertThat(leaderHint).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(new WebhookHint(7, false, ""));
    }

    @Test
    void secretAndThenNameSelectTheRepository() throws Exception {
        List<String> repositories = new CopyOnWriteArrayList<>();
        URI url = startServer((repository, hint) -> repositories.add(repository));

        assertThat(sendWebhook(url, APP_SECRET, "Owner/tools")).isEqualTo(204);
        assertThat(sendWebhook(url, APP_SECRET, "owner/name")).isEqualTo(204);
        assertThat(sendWebhook(url, HOSTS.get("").webhookSecret(), "owner/renamed"))
                .isEqualTo(204);
        assertThat(sendWebhook(url, Token.generate(), "owner/tools")).isEqualTo(401);
        assertThat(repositories).containsExactly("tools", "");
    }

    private static int sendWebhook(URI url, Token secret, String repository) throws Exception {
        byte[] body = "{\"pull_request\": {\"number\": 7}, \"repository\": {\"full_name\": \"%s\"}}"
                .formatted(repository)
                .getBytes(UTF_8);
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(WebhookHint.createWebhookSettings(url.resolve(WebhookHint.PATH), secret)
                                .get("url")))
                .header(WebhookHint.SIGNATURE_HEADER, WebhookHint.computeSignature(secret, body))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        return ServerFixture.HTTP
                .send(request, HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    private static CodeHostConfig createHost(String repository, Token secret) {
        return new CodeHostConfig(
                CodeHostConfig.Type.GITEA,
                UNUSED_URL,
                repository,
                CodeHostConfig.DEFAULT_LABEL,
                UNUSED_URL,
                secret,
                Duration.ofSeconds(10),
                new CodeHostCredentials.AccessToken(Token.generate()),
                Optional.empty(),
                CodeHostConfig.Mode.LIVE);
    }

    private URI startServer(BiPredicate<String, WebhookHint> hintReceiver) {
        QueueDirectory queues = new QueueDirectory() {
            @Override
            public Optional<QueueServices> findServices(QueueName name) {
                return Optional.empty();
            }

            @Override
            public Map<String, CodeHostConfig> listCodeHosts() {
                return HOSTS;
            }

            @Override
            public boolean acceptHint(String repository, WebhookHint hint) {
                return hintReceiver.test(repository, hint);
            }
        };
        WebhookRoutes routes = new WebhookRoutes(new PeerDirectory(config, members), service, queues);
        Javalin server = Javalin.create(settings -> routes.registerRoutes(settings.routes.exception(
                ApiException.class,
                (error, context) -> context.status(error.getCode().getHttpStatus()))));
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.start("127.0.0.1", 0).port());
    }
}
