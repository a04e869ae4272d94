package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ConfirmationRequest;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.QueueNames;
import io.mergeq.api.RevertRequest;
import io.mergeq.api.client.BackupClient;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.backup.BackupArchive;
import io.mergeq.coordinator.backup.RestoredQueue;
import io.mergeq.coordinator.landing.ForeignFences;
import io.mergeq.coordinator.landing.QueueLineage;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts and restores a real coordinator with two queues, whose state contradicts only one of their fences. */
class FencedQueuesTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String EXPECTED_REFUSAL = "has lost acknowledged requests";

    @TempDir
    Path directory;

    private ClusterDefinition cluster;
    private CoordinatorConfig config;
    private CoordinatorConfig oldConfig;
    private QueueClient client;
    private QueueClient clientWithFewRetries;
    private TestRemote main;
    private TestRemote tools;

    @BeforeEach
    void copyDiskWithPendingChanges() throws IOException {
        cluster = ClusterDefinition.createOnFreePorts(1, 1);
        client = new QueueClient(cluster.createClientConfig(), TIMEOUT);
        clientWithFewRetries = new QueueClient(cluster.createClientConfig(), Duration.ofSeconds(1));
        main = new TestRemote(directory.resolve("main"));
        tools = new TestRemote(directory.resolve("tools"));
        config = cluster.createCoordinatorConfig(0, directory.resolve("data"))
                .withRepository(RepositoryConfig.of(main.getUrl()));
        oldConfig = config.withDataDirectory(directory.resolve("old"));
        main.createBranch("in-main", Map.of("a", "a"));
        tools.createBranch("in-tools", Map.of("a", "a"));
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            client.getQueues().addQueue(new AddQueueRequest("tools", tools.getUrl(), "main", null));
            client.submitBranch(new BranchSubmitRequest("in-main", "in-main"));
            client.forQueue("tools").submitBranch(new BranchSubmitRequest("in-tools", "in-tools"));
        }
        try (Stream<Path> paths = Files.walk(config.dataDirectory())) {
            for (Path path : paths.toList()) {
                Files.copy(
                        path,
                        oldConfig.dataDirectory().resolve(config.dataDirectory().relativize(path)),
                        StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    @Test
    void newerFenceOfAFurtherQueueRefusesRequestsAboutItsChanges() throws IOException {
        advanceFence(tools, 1);

        try (CoordinatorNode unused = CoordinatorNode.start(oldConfig)) {
            await().atMost(TIMEOUT).until(() -> readRemoteError("tools").contains(EXPECTED_REFUSAL));
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(() -> clientWithFewRetries.getChange("in-tools"))
                            .hasMessageContaining(EXPECTED_REFUSAL));

            assertThatThrownBy(() -> clientWithFewRetries.cancelChange("in-tools"))
                    .hasMessageContaining(EXPECTED_REFUSAL);
            assertThat(client.forQueue("tools").getQueueSummary().pendingCount())
                    .isOne();
        }
    }

    /** Only that fence covers the controls, such as a pause of the further queue. */
    @Test
    void newerFenceOfTheDefaultQueueStopsTheLanderOfAFurtherQueue() throws IOException {
        advanceFence(main, 1);

        try (CoordinatorNode unused = CoordinatorNode.start(oldConfig)) {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(readRemoteError("tools")).contains(EXPECTED_REFUSAL));
        }
    }

    @Test
    void restoreRemovesAFurtherQueueWithAnOpenRollback() throws IOException {
        advanceFence(tools, 1);
        String oldTip = tools.resolveRevision(TestRemote.MAINLINE);
        String oldFence = tools.resolveRevision(RemoteRefs.FENCE_REF);
        // The lander records the first of these fences before it pushes the second.
        advanceFence(tools, 2);
        tools.getRemoteGit().runCommand("update-ref", "refs/heads/" + TestRemote.MAINLINE, oldTip);
        tools.getRemoteGit().runCommand("update-ref", RemoteRefs.FENCE_REF, oldFence);
        Path backup = directory.resolve("backup.zip");
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            await().atMost(TIMEOUT)
                    .until(() ->
                            readMainline("tools").map(MainlineStatus::rollback).isPresent());
            new BackupClient(cluster.createClientConfig()).downloadBackup(backup, BackupArchive::verifyArchive);
        }

        try (RestoredQueue queue = RestoredQueue.loadBackup(backup, oldConfig)) {
            queue.removeOtherRepositories();

            assertThat(queue.getStore().getView().getCluster().getQueues())
                    .map(QueueView::getName)
                    .containsExactly(QueueName.DEFAULT);
        }
    }

    @Test
    void restoreKeepsAPauseOfAllQueuesAsThatOfEachQueue() throws IOException {
        Path backup = directory.resolve("backup.zip");
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            client.forQueue(QueueNames.ALL).getControls().pauseLanding("incident");
            new BackupClient(cluster.createClientConfig()).downloadBackup(backup, BackupArchive::verifyArchive);
        }

        try (RestoredQueue queue = RestoredQueue.loadBackup(backup, oldConfig)) {
            assertThat(queue.getReplacedPauses().values())
                    .map(LandingPause::reason)
                    .containsExactly("incident", "incident");
            assertThat(queue.getStore().getView().getCluster().getQueues())
                    .allMatch(restored -> restored.getLandingPause().isFromBackup());
        }
    }

    /** Epoch 1,000 stands for a recovery after the backup. */
    @ParameterizedTest
    @CsvSource({"true, 0", "true, 1000", "false, 0"})
    void restoreTakesTheFenceOfAQueueThatWasAddedAgainOnlyFromItsOwnCluster(boolean isOwnCluster, long epoch)
            throws IOException {
        Path backup = directory.resolve("backup.zip");
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            tools.getRemoteGit().runCommand("update-ref", "refs/heads/" + TestRemote.MAINLINE, "in-tools");
            await().atMost(TIMEOUT).until(() -> client.getChange("in-tools").state() == ChangeState.LANDED);
            new BackupClient(cluster.createClientConfig()).downloadBackup(backup, BackupArchive::verifyArchive);
        }
        Mirror mirror = Mirror.open(directory.resolve("reader"), tools.getUrl());
        String clusterLineage = isOwnCluster ? CoordinatorConfig.getLineage(config.clusterId()) : "other";
        FenceOwner owner =
                new FenceOwner(QueueLineage.computeLineage(clusterLineage, new QueueName("tools"), 99), epoch);
        mirror.fetchMainline();
        owner.claimFence(
                mirror,
                LandingOptions.fromConfig(RepositoryConfig.of(tools.getUrl())),
                RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF),
                0);

        try (RestoredQueue queue = RestoredQueue.loadBackup(backup, oldConfig)) {
            Map<String, String> errorsByQueue = RestoredFence.takeOtherFences(
                    queue, oldConfig, directory.resolve("coordinator.yaml"), InstantSource.system());

            FenceOwner newOwner = FenceOwner.readOwner(
                            mirror,
                            RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF).fence())
                    .orElseThrow();
            if (isOwnCluster) {
                assertThat(errorsByQueue).isEmpty();
                assertThat(newOwner.epoch()).isGreaterThan(epoch);
            } else {
                assertThat(errorsByQueue.get("tools")).contains("another cluster");
                assertThat(newOwner).isEqualTo(owner);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterEpochOnOneFenceStopsThePushesOfTheOtherQueueUntilAnOperatorTakesItBack(boolean isDefaultFence)
            throws IOException {
        TestRemote taken = isDefaultFence ? main : tools;
        TestRemote other = isDefaultFence ? tools : main;
        String otherQueue = isDefaultFence ? "tools" : "default";
        advanceFence(main, 1);
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            client.cancelChange(isDefaultFence ? "in-main" : "in-tools");
            Mirror mirror = Mirror.open(directory.resolve("successor"), taken.getUrl());
            FenceOwner successor = new FenceOwner(CoordinatorConfig.getLineage(config.clusterId()), 1_000);
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> successor.claimFence(
                            mirror, LandingOptions.DEFAULT, RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF), 0));
            if (!isDefaultFence) {
                tools.pushToMainline(Map.of("direct", "1"));
                tools.createBranch("late", Map.of("late", "1"));
                assertThatThrownBy(() -> clientWithFewRetries
                                .forQueue("tools")
                                .submitBranch(new BranchSubmitRequest("late", "late")))
                        .isInstanceOf(RuntimeException.class);
                await().atMost(TIMEOUT).until(() -> readRemoteError("tools").contains("has been replaced"));
            }

            // Each direct push makes the queue move its fence. One slow read of the other fence may let it pass.
            await().atMost(TIMEOUT).pollInterval(Duration.ofSeconds(1)).until(() -> {
                other.pushToMainline(Map.of("next", other.resolveRevision(TestRemote.MAINLINE)));
                return readRemoteError(otherQueue).contains("has been replaced");
            });
            taken.getRemoteGit().runCommand("update-ref", RemoteRefs.FENCE_REF, TestRemote.MAINLINE);
            await().atMost(TIMEOUT).until(() -> readRemoteError(otherQueue).isEmpty());
        }
    }

    @Test
    void restoreTakesTheFencesOfDeletedBranchesAndOfQueuesThatItsBackupLacks() throws IOException {
        Path backup = directory.resolve("backup.zip");
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            new BackupClient(cluster.createClientConfig()).downloadBackup(backup, BackupArchive::verifyArchive);
        }
        String lineage = CoordinatorConfig.getLineage(config.clusterId());
        FenceOwner laterQueue = new FenceOwner(QueueLineage.computeLineage(lineage, new QueueName("later"), 99), 0);
        FenceOwner otherCluster = new FenceOwner("other", 0);
        List<Mirror> mirrors = List.of(
                Mirror.open(directory.resolve("main-reader"), main.getUrl()),
                Mirror.open(directory.resolve("tools-reader"), tools.getUrl()));
        List<String> laterRefs = List.of("refs/mergeq/branches/later/fence", "refs/heads/mergeq/fence-later");
        String otherRef = "refs/mergeq/branches/other/fence";
        for (Mirror mirror : mirrors) {
            for (String ref : Iterables.concat(laterRefs, List.of(otherRef))) {
                (ref.equals(otherRef) ? otherCluster : laterQueue)
                        .claimFence(
                                mirror,
                                new LandingOptions(LandingOptions.DEFAULT.commits(), ref),
                                RemoteRefs.readRefs(mirror, ref),
                                0);
            }
        }
        tools.getRemoteGit().runCommand("update-ref", "-d", "refs/heads/" + TestRemote.MAINLINE);

        try (RestoredQueue queue = RestoredQueue.loadBackup(backup, oldConfig)) {
            assertThat(RestoredFence.takeFences(queue, oldConfig, InstantSource.system()))
                    .containsAll(laterRefs);
            assertThat(RestoredFence.takeOtherFences(
                            queue, oldConfig, directory.resolve("coordinator.yaml"), InstantSource.system()))
                    .isEmpty();
        }

        for (Mirror mirror : mirrors) {
            assertThat(ForeignFences.readAllFences(mirror))
                    .containsKeys(RemoteRefs.FENCE_REF, laterRefs.get(0), laterRefs.get(1), otherRef)
                    .allSatisfy((ref, fence) ->
                            assertThat(fence.owner().epoch() == 0).isEqualTo(ref.equals(otherRef)));
        }
    }

    @Test
    void restoredQueueOfADeletedBranchCanBeEmptiedAndRemoved() throws IOException {
        Path backup = directory.resolve("backup.zip");
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            new BackupClient(cluster.createClientConfig()).downloadBackup(backup, BackupArchive::verifyArchive);
        }
        tools.getRemoteGit().runCommand("update-ref", "-d", "refs/heads/" + TestRemote.MAINLINE);

        try (CoordinatorNode unused = startRestoredNode(backup)) {
            client.cancelChange("in-tools");
            client.getQueues().removeQueue("tools");
        }
    }

    @Test
    void restoredQueueOfARepositoryThatIsGoneIsRemovedAsTheRefusalAdvises() throws IOException {
        Path backup = directory.resolve("backup.zip");
        tools.createBranch("child", "in-tools", Map.of("b", "b"));
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            client.forQueue("tools").submitBranch(new BranchSubmitRequest("child", "child"));
            new BackupClient(cluster.createClientConfig()).downloadBackup(backup, BackupArchive::verifyArchive);
        }
        Files.move(Path.of(tools.getUrl()), directory.resolve("gone.git"));

        try (CoordinatorNode unused = startRestoredNode(backup)) {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(() -> clientWithFewRetries.cancelChange("in-tools"))
                            .hasMessageContaining("mergeq queue remove tools --force"));
            assertThat(client.getQueues()
                            .removeQueue("tools", /* isForced= */ true)
                            .queues())
                    .hasSize(1);
            assertThat(List.of("in-tools", "child"))
                    .map(id -> client.getChange(id).state())
                    .containsOnly(ChangeState.CANCELLED);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmationOfAllChangesSkipsOneWhoseBranchHasMoved(boolean isDeleted) throws IOException {
        Path backup = directory.resolve("backup.zip");
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            new BackupClient(cluster.createClientConfig()).downloadBackup(backup, BackupArchive::verifyArchive);
        }
        main.createBranch("in-main", "in-main", Map.of("a", "replaced"));
        if (isDeleted) {
            main.getRemoteGit().runCommand("branch", "-D", "in-main");
        }

        try (CoordinatorNode unused = startRestoredNode(backup)) {
            assertThat(client.forQueue(QueueNames.ALL).confirmChanges(new ConfirmationRequest(null, true)))
                    .isEqualTo(new ConfirmationRequest.Response(List.of("in-tools"), List.of("in-main")));
            assertThat(client.confirmChanges(new ConfirmationRequest(List.of("in-main"), null))
                            .confirmed())
                    .containsExactly("in-main");
        }
    }

    @Test
    void revertOfAnEmptyChangeDoesNotDenyThatItsEditsHaveLanded() throws IOException {
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            main.getRemoteGit().runCommand("branch", "again", TestRemote.MAINLINE);
            client.submitBranch(new BranchSubmitRequest("again", "again"));

            assertThatThrownBy(() -> client.revertChange("again", new RevertRequest("revert", null)))
                    .hasMessageContainingAll("may be on the mainline", "already on the mainline");
        }
    }

    @Test
    void newClusterAnswersSubmissionsAndWaitsForTheTakeoverOfItsPredecessorsFence() throws IOException {
        advanceFence(main, 1);
        ClusterDefinition successor = ClusterDefinition.createOnFreePorts(1, 1);
        CoordinatorConfig newConfig = successor
                .createCoordinatorConfig(0, directory.resolve("new"))
                .withRepository(RepositoryConfig.of(main.getUrl()));
        client = new QueueClient(successor.createClientConfig(), TIMEOUT);
        FenceTakeover takeover = new FenceTakeover(newConfig, RepositoryConfig.of(main.getUrl()));

        try (CoordinatorNode unused = CoordinatorNode.start(newConfig)) {
            await().atMost(TIMEOUT).until(() -> readRemoteError("default").contains("another cluster"));
            assertThat(readMainline("default").orElseThrow().commit()).isNotNull();
            client.submitBranch(new BranchSubmitRequest("in-main", "in-main"));
            assertThat(takeover.listForeignFences()).containsExactly(RemoteRefs.FENCE_REF);

            takeover.releaseForeignFences(InstantSource.system());

            assertThat(takeover.listForeignFences()).isEmpty();
            await().atMost(TIMEOUT).until(() -> readRemoteError("default").isEmpty());
        }
    }

    private CoordinatorNode startRestoredNode(Path backup) throws IOException {
        CoordinatorConfig restoredConfig = config.withDataDirectory(directory.resolve("restored"));
        try (RestoredQueue queue = RestoredQueue.loadBackup(backup, restoredConfig)) {
            CoordinatorStorage.createStorage(restoredConfig, queue.getStore());
        }
        return CoordinatorNode.start(restoredConfig);
    }

    private void advanceFence(TestRemote remote, int pushCount) throws IOException {
        Mirror mirror = Mirror.open(directory.resolve("reader"), remote.getUrl());
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            for (int index = 0; index < pushCount; index++) {
                String commit = remote.pushToMainline(Map.of("direct", remote.resolveRevision(TestRemote.MAINLINE)));
                await().atMost(TIMEOUT)
                        .until(() -> commit.equals(Fence.readFence(
                                        mirror,
                                        RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF)
                                                .fence())
                                .tip()));
            }
        }
    }

    private String readRemoteError(String queue) {
        return readMainline(queue).map(MainlineStatus::remoteError).orElse("");
    }

    private Optional<MainlineStatus> readMainline(String queue) {
        return Optional.ofNullable(client.forQueue(queue).getQueueSummary().mainline());
    }
}
