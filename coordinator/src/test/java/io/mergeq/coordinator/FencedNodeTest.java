package io.mergeq.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.Hold;
import io.mergeq.api.client.BackupClient;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.Token;
import io.mergeq.coordinator.backup.BackupArchive;
import io.mergeq.coordinator.backup.RestoredQueue;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores and restarts a real coordinator, and checks what the fence lets it do. */
class FencedNodeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private ClusterDefinition cluster;
    private CoordinatorConfig config;
    private RepositoryConfig repository;
    private QueueClient client;
    private TestRemote remote;
    private Path backup;

    @BeforeEach
    void backUpPendingChange() throws IOException {
        cluster = ClusterDefinition.createOnFreePorts(1, 1);
        client = new QueueClient(cluster.createClientConfig(), TIMEOUT);
        remote = new TestRemote(directory);
        repository = RepositoryConfig.of(remote.getUrl());
        config = cluster.createCoordinatorConfig(0, directory.resolve("data")).withRepository(repository);
        backup = directory.resolve("backup.zip");
        remote.createBranch("pending", Map.of("a", "a"));
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            client.submitBranch(new BranchSubmitRequest("pending", "pending"));
            new BackupClient(cluster.createClientConfig()).downloadBackup(backup, BackupArchive::verifyArchive);
        }
    }

    @Test
    void restoreExcludesTheOldClusterBeforeTheNewOneStarts() throws IOException {
        assertThat(takeFences(repository)).containsExactly(RemoteRefs.FENCE_REF);

        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            assertChangeIsRefused("this cluster has been replaced");
        }
    }

    @Test
    void clusterWithEmptyDisksRefusesRequestsAboutChanges() throws IOException {
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            remote.pushToMainline(Map.of("b", "b"));
            await().atMost(TIMEOUT).until(() -> readFence(RemoteRefs.FENCE_REF).position() > 0);
        }

        try (CoordinatorNode unused = CoordinatorNode.start(config.withDataDirectory(directory.resolve("empty")))) {
            assertChangeIsRefused("has lost acknowledged requests");
        }
    }

    @Test
    void changeThatWasCancelledAfterTheBackupIsHeldUntilItIsSubmittedAgain() throws IOException {
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            client.cancelChange("pending");
        }
        CoordinatorStorage.archiveStorage(config, ".old");
        try (RestoredQueue queue = RestoredQueue.loadBackup(backup, config)) {
            RestoredFence.takeFences(queue, config, InstantSource.system());
            CoordinatorStorage.createStorage(config, queue.getStore());
        }

        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            assertThat(client.getControls().resumeLanding().unconfirmedCount()).isOne();
            assertThat(client.getChange("pending").holdReason()).isEqualTo(Hold.UNCONFIRMED);

            client.submitBranch(new BranchSubmitRequest("pending", "pending"));

            assertThat(client.getChange("pending").holdReason()).isNull();
        }
    }

    @Test
    void restoreIsRefusedIfTheRemoteDeclinesTheFence() throws IOException {
        remote.installHook("pre-receive", "exit 1");

        assertThatThrownBy(() -> takeFences(repository))
                .isInstanceOf(GitException.class)
                .hasMessageContaining(RemoteRefs.FENCE_REF);
    }

    @Test
    void secondRestoreOfOneBackupExcludesTheFirst() throws IOException {
        takeFences(repository);
        long firstEpoch = readFence(RemoteRefs.FENCE_REF).owner().epoch();

        takeFences(repository);

        assertThat(readFence(RemoteRefs.FENCE_REF).owner().epoch()).isGreaterThan(firstEpoch);
    }

    @Test
    void restoreWithoutTheCodeHostAlsoTakesTheFenceOfAConnectedPredecessor() throws IOException {
        takeFences(connectRepository(URI.create("http://127.0.0.1:1")));
        long predecessorEpoch =
                readFence(LandingConfig.FENCE_BRANCH_REF).owner().epoch();

        assertThat(takeFences(repository)).containsExactlyInAnyOrderElementsOf(LandingConfig.FENCE_REFS);

        assertThat(readFence(LandingConfig.FENCE_BRANCH_REF).owner().epoch()).isGreaterThan(predecessorEpoch);
    }

    @Test
    void clusterOnACopyOfTheRepositoryOnlyReadsTheHostsFenceAndLaunchesNoJob() throws IOException {
        Set<String> requests = ConcurrentHashMap.newKeySet();
        byte[] realFence = "[{\"ref\": \"%s\", \"object\": {\"sha\": \"%s\"}}]"
                .formatted(LandingConfig.FENCE_BRANCH_REF, "1".repeat(40))
                .getBytes(UTF_8);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
            exchange.sendResponseHeaders(200, realFence.length);
            exchange.getResponseBody().write(realFence);
            exchange.close();
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        PrivateFiles.replaceFile(
                directory.resolve(LauncherConfig.FILE_NAME),
                "format: mergeq-launcher/1\nmax_jobs: 1\ncommand: exit 0\n");
        try (CoordinatorNode unused = CoordinatorNode.start(
                config.withRepository(connectRepository(url)), Optional.of(directory.resolve("coordinator.yaml")))) {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(client.getQueueSummary().problems())
                            .filteredOn(problem -> problem.message().contains("may name a copy"))
                            .map(HealthProblem::kind)
                            .containsExactlyInAnyOrder(
                                    HealthProblem.Kind.CI_UNAVAILABLE, HealthProblem.Kind.CODE_HOST_UNAVAILABLE));

            assertThat(requests).containsExactly("GET /api/v1/repos/acme/app/git/" + LandingConfig.FENCE_BRANCH_REF);
            assertThat(client.getClusterStatus().workers()).isEmpty();
        } finally {
            server.stop(0);
        }
    }

    private void assertChangeIsRefused(String expectedMessage) {
        // This route waits for the quorum, and stays available.
        client.getQueueSummary();
        QueueClient clientWithFewRetries = new QueueClient(cluster.createClientConfig(), Duration.ofSeconds(1));
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(() -> clientWithFewRetries.getChange("pending"))
                        .hasMessageContaining(expectedMessage));
    }

    private List<String> takeFences(RepositoryConfig restoredRepository) throws IOException {
        CoordinatorConfig restored =
                config.withDataDirectory(directory.resolve("restored")).withRepository(restoredRepository);
        try (RestoredQueue queue = RestoredQueue.loadBackup(backup, restored)) {
            return RestoredFence.takeFences(queue, restored, InstantSource.system());
        }
    }

    private RepositoryConfig connectRepository(URI hostUrl) {
        LandingConfig landing = repository.landing();
        return repository.withCodeHost(
                new CodeHostConfig(
                        CodeHostConfig.Type.GITEA,
                        hostUrl,
                        "acme/app",
                        CodeHostConfig.DEFAULT_LABEL,
                        hostUrl,
                        Token.generate(),
                        Duration.ofSeconds(1),
                        new CodeHostCredentials.AccessToken(Token.generate()),
                        Optional.empty(),
                        CodeHostConfig.Mode.LIVE),
                new LandingConfig(
                        landing.mergeMethod(),
                        landing.committer(),
                        Optional.empty(),
                        Optional.empty(),
                        LandingConfig.FENCE_BRANCH_REF));
    }

    private Fence readFence(String fenceRef) throws IOException {
        Mirror mirror = Mirror.open(directory.resolve("reader"), remote.getUrl());
        return Fence.readFence(mirror, RemoteRefs.readRefs(mirror, fenceRef).fence());
    }
}
