package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.BuildTests;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Credentials;
import io.mergeq.config.Limits;
import io.mergeq.config.NotificationsFile;
import io.mergeq.config.Role;
import io.mergeq.config.Token;
import io.mergeq.config.User;
import io.mergeq.coordinator.auth.InMemoryRevocations;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.logs.BuildTestStore;
import io.mergeq.coordinator.notifications.Notifier;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.queues.QueueServices;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.protocol.logs.LogChunk;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** An HTTP server on a free loopback port. Its users are the administrator {@code admin} and three submitters, of whom
 * {@code carol} may use {@link #TOOLS_URL} instead of the cluster's own repository. The reporters {@code ci} and {@code tools-ci} differ likewise.
 */
final class ServerFixture implements AutoCloseable {
    static final Limits LIMITS = new Limits(100_000, 50, 40);

    static final String TOOLS_URL = "/repositories/tools";
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private static final Map<String, Role> ROLES =
            Map.of("admin", Role.ADMINISTRATOR, "ci", Role.REPORTER, "tools-ci", Role.REPORTER);

    final InMemoryQueueService service = new InMemoryQueueService();
    final ClusterHealth health = new ClusterHealth(InstantSource.system());
    final QueueClient client;

    /** The log of every build. */
    volatile Optional<LogChunk> log = Optional.empty();

    private final Map<String, Token> tokens = Map.of(
            "admin",
            Token.generate(),
            "alice",
            Token.generate(),
            "bob",
            Token.generate(),
            "carol",
            Token.generate(),
            "ci",
            Token.generate(),
            "tools-ci",
            Token.generate());
    private final ClientConfig clientConfig;
    private final Notifier notifier;
    private final HttpServer server;

    ServerFixture() {
        this(ClusterDefinition.createOnFreePorts(1, 10));
    }

    ServerFixture(ClusterDefinition cluster) {
        this(cluster, Path.of("unused"));
    }

    /** Only a backup writes to {@code dataDirectory}. The receivers of notifications are read from there. */
    ServerFixture(ClusterDefinition cluster, Path dataDirectory) {
        this(cluster, dataDirectory, LIMITS);
    }

    ServerFixture(ClusterDefinition cluster, Path dataDirectory, Limits limits) {
        CoordinatorConfig base = cluster.createCoordinatorConfig(0, dataDirectory);
        List<User> users = tokens.entrySet().stream()
                .map(entry -> new User(
                        entry.getKey(),
                        ROLES.getOrDefault(entry.getKey(), Role.SUBMITTER),
                        entry.getValue().computeHash(),
                        List.of("carol", "tools-ci").contains(entry.getKey())
                                ? List.of("/repositories/tool*")
                                : User.DEFAULT_REPOSITORIES))
                .toList();
        Credentials credentials = Credentials.of(cluster.peerToken(), users);
        service.applyCommand(new Command.InitializeQueue(cluster.budget()));
        notifier = new Notifier(
                base,
                new NotificationsFile(Optional.of(dataDirectory.resolve("coordinator.yaml"))),
                service,
                health,
                Ticker.systemTicker());
        server = HttpServer.start(
                new CoordinatorConfig(
                        base.clusterId(),
                        base.nodeId(),
                        base.peers(),
                        base.listenHost(),
                        base.dataDirectory(),
                        base.budget(),
                        base.maxGroupSize(),
                        base.policy(),
                        base.timings(),
                        limits,
                        credentials,
                        base.tls(),
                        Optional.empty()),
                service,
                new InMemoryMembershipService(base.peers()),
                (build, offset) -> log,
                new InMemoryTestStore(),
                new InMemoryRevocations(),
                health,
                new UncheckedQueues(),
                notifier);
        notifier.start();
        clientConfig = cluster.createClientConfig();
        client = createClient("alice");
    }

    static SubmitRequest createRequest(String id, String... targets) {
        return new SubmitRequest(id, null, null, List.of(targets), 0, null, SimulationSpec.of(12345, 0, List.of()));
    }

    static void assertErrorCode(ErrorCode expected, Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getCode()).isEqualTo(expected));
    }

    static ApiError parseError(HttpResponse<String> response) throws IOException {
        ApiError error = ApiJson.MAPPER.readValue(response.body(), ApiError.class);
        assertThat(response.statusCode()).isEqualTo(error.code().getHttpStatus());
        return error;
    }

    QueueClient createClient(String user) {
        return createClient(tokens.get(user));
    }

    QueueClient createClient(Token token) {
        return new QueueClient(
                new ClientConfig(clientConfig.urls(), token, clientConfig.tls()), Duration.ofSeconds(60));
    }

    HttpResponse<String> sendAnonymousGet(String path) {
        return sendRequest(createBuilder(path)).join();
    }

    CompletableFuture<HttpResponse<String>> startGet(String path) {
        return sendAuthenticated(createBuilder(path));
    }

    HttpResponse<String> sendGet(String path) {
        return startGet(path).join();
    }

    /** Posts {@code json} with its single quotes replaced by double quotes. */
    HttpResponse<String> sendPost(String path, String json) {
        return sendPost(path, HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')));
    }

    HttpResponse<String> sendPost(String path, HttpRequest.BodyPublisher body) {
        return sendAuthenticated(createBuilder(path).POST(body)).join();
    }

    /** Returns a request with the token of {@code user}. */
    HttpRequest.Builder createBuilder(String path, String user) {
        return createBuilder(path)
                .header("Authorization", "Bearer " + tokens.get(user).value());
    }

    void awaitLongPolls(int expectedCount) {
        await().atMost(Duration.ofSeconds(60)).until(() -> server.countLongPolls() == expectedCount);
    }

    List<String> listRoutes() {
        return server.listRoutes();
    }

    @Override
    public void close() {
        server.close();
        notifier.close();
    }

    private static final class InMemoryTestStore implements BuildTestStore {
        private final Map<BuildId, BuildTests> testsByBuild = new ConcurrentHashMap<>();

        @Override
        public Optional<BuildTests> findTests(BuildId build) {
            return Optional.ofNullable(testsByBuild.get(build));
        }

        @Override
        public void addTests(BuildId build, BuildTests tests) {
            testsByBuild.merge(build, tests, BuildTests::mergeResults);
        }
    }

    /** Simulates builds, but accepts any repository and branch. */
    private static final class UncheckedQueues implements QueueDirectory {
        @Override
        public Optional<QueueServices> findServices(QueueName name) {
            return Optional.empty();
        }

        @Override
        public QueueSettings resolveSettings(QueueName name, QueueSettings settings) {
            return settings.branch().isEmpty() ? SIMULATED.resolveSettings(name, settings) : settings;
        }
    }

    private HttpRequest.Builder createBuilder(String path) {
        return HttpRequest.newBuilder(clientConfig.urls().get(0).resolve(path));
    }

    private CompletableFuture<HttpResponse<String>> sendAuthenticated(HttpRequest.Builder request) {
        return sendRequest(
                request.header("Authorization", "Bearer " + tokens.get("alice").value()));
    }

    private static CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest.Builder request) {
        return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
