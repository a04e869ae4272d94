package io.mergeq.coordinator.queues;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueNames;
import io.mergeq.api.UpdateQueueRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.Token;
import io.mergeq.coordinator.CoordinatorNode;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.submission.CommitPins;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds queues to a real coordinator without workers, so that their changes stay pending. */
class QueueSupervisorTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private TestRemote main;
    private TestRemote tools;
    private CoordinatorNode node;
    private ClientConfig clientConfig;
    private QueueClient client;

    @BeforeEach
    void startCoordinator() throws IOException {
        ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 1);
        clientConfig = cluster.createClientConfig();
        client = new QueueClient(clientConfig, TIMEOUT);
        main = new TestRemote(directory.resolve("main"));
        tools = new TestRemote(directory.resolve("tools"));
        node = CoordinatorNode.start(
                cluster.createCoordinatorConfig(0, directory.resolve("data"))
                        .withRepository(RepositoryConfig.of(main.getUrl())),
                Optional.of(directory.resolve("coordinator.yaml")));
    }

    @AfterEach
    void stopCoordinator() {
        node.close();
    }

    @Test
    void refusesQueueThatCouldNotLand() {
        assertThatThrownBy(() -> addQueue("a", "https://bot:secret@127.0.0.1:1/a", "main"))
                .hasMessageContaining("no credentials")
                .hasMessageNotContaining("secret");
        assertThatThrownBy(() -> addQueue("a", "relative/path", "main")).hasMessageContaining("absolute path");
        assertThatThrownBy(() -> addQueue("a", directory + "/absent", "main")).hasMessageContaining("cannot be read");
        assertThatThrownBy(() -> addQueue("a", tools.getUrl(), "absent")).hasMessageContaining("does not exist");
        assertThatThrownBy(() -> addQueue("a", tools.getUrl(), "a/*/*")).hasMessageContaining("at most one *");
        assertThatThrownBy(() -> addQueue("a", null, "main")).hasMessageContaining("already has the queue default");
        assertThatThrownBy(
                        () -> client.getQueues().addQueue(new AddQueueRequest("a", tools.getUrl(), "main", null, true)))
                .hasMessageContaining("not connected to a code host");

        assertThat(listQueueNames()).containsExactly("default");
    }

    @Test
    void fenceRevealsASecondQueueOfOneBranch() throws IOException {
        addQueue("first", tools.getUrl(), "main");
        addQueue("second", createAlias("alias"), "main");
        submitBranch(tools, "first", "a");
        tools.pushToMainline(Map.of("direct", "1"));
        await().atMost(TIMEOUT)
                .until(() -> !tools.getRemoteGit()
                        .runCommand("for-each-ref", RemoteRefs.FENCE_REF)
                        .output()
                        .isEmpty());

        assertThatThrownBy(() -> addQueue("third", createAlias("other-alias"), "main"))
                .hasMessageContaining("already has the queue first");
        tools.pushToMainline(Map.of("direct", "2"));
        tools.createBranch("b", Map.of("b", "b"));
        QueueClient clientWithoutRetries = new QueueClient(clientConfig, Duration.ZERO);
        assertThatThrownBy(
                        () -> clientWithoutRetries.forQueue("second").submitBranch(new BranchSubmitRequest("b", "b")))
                .hasMessageContaining("another queue of this cluster");
    }

    @ParameterizedTest
    @ValueSource(strings = {"main", "ma*"})
    void refusesQueueOfAnotherClustersBranchUntilAnOperatorPushesItsFence(String branch) throws IOException {
        Mirror mirror = Mirror.open(directory.resolve("other-cluster"), tools.getUrl());
        new FenceOwner("other", 0)
                .claimFence(mirror, LandingOptions.DEFAULT, RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF), 0);

        assertThatThrownBy(() -> addQueue("tools", tools.getUrl(), branch))
                .hasMessageContainingAll("another cluster", "git push --force origin HEAD:" + RemoteRefs.FENCE_REF);

        tools.getCloneGit().runCommand("push", "--force", tools.getUrl(), "HEAD:" + RemoteRefs.FENCE_REF);
        addQueue("tools", tools.getUrl(), branch);
    }

    @Test
    void symbolicRefGetsNoQueueAndStopsTheOneThatItHas() throws IOException {
        main.createBranch("release/1", Map.of("version", "1"));
        main.createBranch("trunk", Map.of("version", "2"));
        main.getRemoteGit().runCommand("symbolic-ref", "refs/heads/master", "refs/heads/main");
        main.getRemoteGit().runCommand("symbolic-ref", "refs/heads/release/latest", "refs/heads/release/1");

        assertThatThrownBy(() -> addQueue("legacy", null, "master")).hasMessageContaining("symbolic ref to main");
        addQueue("release", null, "release/*");
        await().atMost(TIMEOUT).until(() -> listQueueNames().contains("release/1"));
        assertThat(listQueueNames()).doesNotContain("release/latest");

        main.getRemoteGit().runCommand("symbolic-ref", "refs/heads/trunk", "refs/heads/main");
        Mirror mirror = Mirror.open(directory.resolve("lander"), main.getUrl()).withRefs(new QueueRefs("trunk", false));
        assertThatThrownBy(() -> RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF))
                .hasMessageContaining("symbolic ref to main");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queueWhoseFileGetsAnotherUrlStopsUntilItIsAddedAgain(boolean isFileFirst) throws IOException {
        if (!isFileFirst) {
            addQueue("tools", tools.getUrl(), "main");
        }
        Path file = RepositoryCatalog.saveRepository(
                directory.resolve("coordinator.yaml"), RepositoryConfig.of(tools.getUrl()));
        if (isFileFirst) {
            addQueue("tools", tools.getUrl(), "main");
        } else {
            await().atMost(TIMEOUT)
                    .until(() -> ApiJson.formatJson(client.forQueue(QueueNames.ALL)
                                    .getControls()
                                    .listControls(null, 10))
                            .contains("\"mergeq\""));
        }
        submitBranch(tools, "tools", "pending");
        tools.createBranch("next", Map.of("next", "1"));
        String newUrl = directory.resolve("moved.git").toString();
        tools.getRemoteGit().runCommand("clone", "--mirror", tools.getUrl(), newUrl);

        Files.writeString(file, Files.readString(file).replace(tools.getUrl(), newUrl));

        await().atMost(TIMEOUT)
                .until(() -> readMainline("tools")
                        .map(MainlineStatus::remoteError)
                        .orElse("")
                        .contains("has moved"));
        assertThat(readMainline("tools").orElseThrow().remoteError()).contains("mergeq queue remove --force");
        client.getQueues().removeQueue("tools", /* isForced= */ true);
        addQueue("tools", newUrl, "main");
        client.forQueue("tools").submitBranch(new BranchSubmitRequest("next", "next"));
    }

    @Test
    void acceptsBranchesInAQueueWhoseNameHasAWordOfARefusal() throws IOException {
        main.createBranch("declined-payments", Map.of("version", "1"));
        addQueue("payments", null, "declined-payments");

        submitBranch(main, "payments", "feature");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pinOfACancelledChangeIsDeletedWithoutItsQueueOrItsBranch(boolean removesQueue) throws IOException {
        addQueue("tools", tools.getUrl(), "main");
        submitBranch(tools, "tools", "secret");
        assertThat(tools.getRemoteGit()
                        .runCommand("for-each-ref", CommitPins.PREFIX)
                        .output())
                .isNotEmpty();

        if (removesQueue) {
            client.getQueues().removeQueue("tools", /* isForced= */ true);
        } else {
            tools.getRemoteGit().runCommand("update-ref", "-d", "refs/heads/main");
            client.cancelChange("secret");
        }

        await().atMost(TIMEOUT)
                .until(() -> tools.getRemoteGit()
                        .runCommand("for-each-ref", CommitPins.PREFIX)
                        .output()
                        .isEmpty());
    }

    @Test
    void oneListingFollowsTheBranchesOfAllQueues() throws IOException {
        main.createBranch("release/1", Map.of("version", "1"));
        addQueue("all", null, "*");
        submitBranch(main, "default", "keeps-listings-frequent");
        main.createBranch("release/2", Map.of("version", "2"));
        await().atMost(TIMEOUT).until(() -> listQueueNames().contains("all/release/2"));
        assertThat(listQueueNames()).contains("all/release/1").doesNotContain("all/main");
        assertThatThrownBy(() -> client.getQueues().removeQueue("all/release/1"))
                .hasMessageContaining("would return");

        main.writeFiles(Map.of("direct", "1"));
        String commit = main.commitAndPush("release/2", "Push directly");
        main.getRemoteGit().runCommand("branch", "-D", "release/1");

        await().atMost(TIMEOUT)
                .until(() -> commit.equals(readMainline("all/release/2")
                        .map(MainlineStatus::commit)
                        .orElse("")));
        await().atMost(TIMEOUT).until(() -> !listQueueNames().contains("all/release/1"));
    }

    @Test
    void invalidConfigurationStopsOnlyItsRepositoryUntilItIsRepaired() throws IOException {
        addQueue("tools", tools.getUrl(), "main");
        submitBranch(tools, "tools", "a");
        Path file = RepositoryCatalog.saveRepository(
                directory.resolve("coordinator.yaml"), RepositoryConfig.of(tools.getUrl()));
        Files.writeString(file, "landing: {signing_key: absent}\n", StandardOpenOption.APPEND);

        await().atMost(TIMEOUT)
                .until(() -> readMainline("tools")
                        .map(MainlineStatus::remoteError)
                        .orElse("")
                        .contains("signing_key"));
        submitBranch(main, "default", "b");

        Files.writeString(file, Files.readString(file).replace("landing: {signing_key: absent}\n", ""));
        await().atMost(TIMEOUT)
                .until(() ->
                        readMainline("tools").map(MainlineStatus::remoteError).isEmpty());
        submitBranch(tools, "tools", "c");
    }

    @Test
    void repositoryThatWasConnectedLaterAcceptsNoBranchWithoutItsFile() throws IOException {
        addQueue("tools", tools.getUrl(), "main");
        tools.createBranch("unreviewed", Map.of("a", "a"));
        HttpServer host = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        host.start();
        try {
            Path file = saveConnection(
                    URI.create("http://127.0.0.1:" + host.getAddress().getPort()));
            await().atMost(TIMEOUT)
                    .until(() -> ApiJson.formatJson(client.forQueue(QueueNames.ALL)
                                    .getControls()
                                    .listControls(null, 10))
                            .contains("mergeq connect"));
            client.getQueues().updateQueue("tools", new UpdateQueueRequest(null, List.of("weight")));

            Files.delete(file);

            await().atMost(TIMEOUT)
                    .until(() -> readMainline("tools")
                            .map(MainlineStatus::remoteError)
                            .orElse("")
                            .contains("no valid file"));
            assertThatThrownBy(() -> new QueueClient(clientConfig, Duration.ZERO)
                            .forQueue("tools")
                            .submitBranch(new BranchSubmitRequest("unreviewed", "unreviewed")))
                    .hasMessageContaining("no valid file");
            client.getQueues().removeQueue("tools");
            addQueue("tools", tools.getUrl(), "main");
            submitBranch(tools, "tools", "plain");
        } finally {
            host.stop(0);
        }
    }

    @Test
    void clientsOfAStalledRepositoryDoNotUseUpTheLimitOnWrites() throws IOException {
        addQueue("tools", tools.getUrl(), "main");
        submitBranch(tools, "tools", "first");
        tools.createBranch("stalled", Map.of("stalled", "1"));
        tools.installHook("pre-receive", "while [ -e blocked ]; do sleep 0.1; done");
        Path blockedFile = Files.createFile(Path.of(tools.getUrl(), "blocked"));
        HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        HttpRequest request = HttpRequest.newBuilder(
                        clientConfig.urls().get(0).resolve("/v1/branch-submissions?queue=tools"))
                .header("Authorization", "Bearer " + clientConfig.token().value())
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(
                        ApiJson.formatJson(new BranchSubmitRequest("stalled", "stalled"))))
                .build();
        List<String> answers = new ArrayList<>();
        List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();

        // A read after each request keeps the unparsed ones from reaching the limit together.
        for (int count = 0; count < ApiLimits.MAX_REQUESTS_IN_FLIGHT + 50; count++) {
            responses.add(http.sendAsync(request, HttpResponse.BodyHandlers.ofString()));
            client.getNodeStatus(clientConfig.urls().get(0));
        }
        responses.forEach(response -> answers.add(response.join().body()));
        Files.delete(blockedFile);

        assertThat(answers)
                .anyMatch(answer -> answer.contains("in_progress"))
                .noneMatch(answer -> answer.contains("overloaded"));
    }

    @Test
    void submissionToANewBranchOfAnUnreachableRemoteIsRetryable() throws IOException {
        // A coordinator that has just started refuses submissions for another reason.
        submitBranch(main, "default", "first");
        addQueue("release", tools.getUrl(), "release/*");
        Files.move(Path.of(tools.getUrl(), "HEAD"), directory.resolve("HEAD"));

        assertThatThrownBy(() -> new QueueClient(clientConfig, Duration.ZERO)
                        .forQueue("release/1")
                        .submitBranch(new BranchSubmitRequest("fix", "fix")))
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE))
                .hasMessageContaining("the repository is unavailable");
    }

    @Test
    void refusalNamesTheLimitOnTheBranchesOfAPattern() throws IOException {
        addQueue("release", null, "release/*");

        assertThatThrownBy(() -> submitBranch(main, "release/" + "x".repeat(73), "fix"))
                .hasMessageContaining("80 ASCII characters");
    }

    @Test
    void queueOfAPatternCanBeRemovedOnceItsBranchIsTheDefault() throws IOException {
        main.createBranch("2.x", Map.of("version", "2"));
        addQueue("version", null, "*.x");
        await().atMost(TIMEOUT).until(() -> listQueueNames().contains("version/2"));
        main.getRemoteGit().runCommand("symbolic-ref", "HEAD", "refs/heads/2.x");

        client.getQueues().removeQueue("version/2");

        assertThat(listQueueNames()).containsExactly("default", "version");
    }

    @Test
    void queueThatWasAddedAgainRefusesTheIdOfItsPredecessor() throws IOException {
        main.createBranch("v1", Map.of("version", "1"));
        main.createBranch("v2", Map.of("version", "2"));
        addQueue("stable", null, "v1");
        submitBranch(main, "stable", "fix");
        client.cancelChange("fix");
        client.getQueues().removeQueue("stable");
        addQueue("stable", null, "v2");

        assertThatThrownBy(() -> client.forQueue("stable").submitBranch(new BranchSubmitRequest("fix", "fix")))
                .hasMessageContaining("in use in another queue");
    }

    private Path saveConnection(URI hostUrl) throws IOException {
        CodeHostConfig host = new CodeHostConfig(
                CodeHostConfig.Type.GITEA,
                hostUrl,
                "acme/tools",
                CodeHostConfig.DEFAULT_LABEL,
                hostUrl,
                Token.generate(),
                Duration.ofSeconds(1),
                new CodeHostCredentials.AccessToken(Token.generate()),
                Optional.empty(),
                CodeHostConfig.Mode.LIVE);
        LandingConfig landing = new LandingConfig(
                LandingConfig.DEFAULT.mergeMethod(),
                LandingConfig.DEFAULT.committer(),
                Optional.empty(),
                Optional.empty(),
                LandingConfig.FENCE_BRANCH_REF);
        return RepositoryCatalog.saveRepository(
                directory.resolve("coordinator.yaml"),
                RepositoryConfig.of(tools.getUrl()).withCodeHost(host, landing));
    }

    /** Returns a path that git resolves to {@code tools}, but that has another key. */
    private String createAlias(String name) throws IOException {
        Path alias = Files.createDirectory(directory.resolve(name));
        Files.writeString(alias.resolve(".git"), "gitdir: " + tools.getUrl() + "\n");
        return alias.toString();
    }

    private void addQueue(String name, @Nullable String url, String branch) {
        client.getQueues().addQueue(new AddQueueRequest(name, url, branch, null));
    }

    private void submitBranch(TestRemote remote, String queue, String branch) throws IOException {
        remote.createBranch(branch, Map.of(branch, branch));
        client.forQueue(queue).submitBranch(new BranchSubmitRequest(branch, branch));
    }

    private Optional<MainlineStatus> readMainline(String queue) {
        return Optional.ofNullable(client.forQueue(queue).getQueueSummary().mainline());
    }

    private List<String> listQueueNames() {
        return client.getQueues().listQueues().queues().stream()
                .map(QueueDetail::name)
                .toList();
    }
}
