package io.mergeq.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.coordinator.landing.LandingGuard;
import io.mergeq.coordinator.landing.LandingQueue;
import io.mergeq.coordinator.landing.MainlineRecorder;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.mainline.MainlineUpdate;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.CommitPins;
import io.mergeq.git.submission.SubmissionResult;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.replication.ReplicationStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BranchServiceTest {
    @Test
    void requestThatJoinsARunIsNotAnsweredForAnEarlierCommit(@TempDir Path directory) throws Exception {
        TestRemote remote = new TestRemote(directory);
        remote.createBranch("feature", Map.of("file", "mistake"));
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        InMemoryQueueService queue = new InMemoryQueueService();
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, mirror.fetchMainline(), false, List.of(), false, List.of(), List.of()), 0));
        String command = "touch '%1$s/started'; until test -e '%1$s/pushed'; do sleep 0.1; done".formatted(directory);
        RepositoryConfig repository = new RepositoryConfig(remote.getUrl(), Optional.of(command), Duration.ofMinutes(2))
                .withSandbox(SandboxConfig.of(SandboxConfig.Type.NONE));
        BranchRequest request = new BranchRequest(new ChangeId("fix"), "feature", "ada", false);

        try (BranchService branches = createService(directory, repository, mirror, queue)) {
            Future<SubmissionResult> first = branches.submitBranch(request);
            await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(directory.resolve("started")));
            remote.createBranch("feature", "feature", Map.of("file", "corrected"));
            Future<SubmissionResult> second = branches.submitBranch(request);
            Files.createFile(directory.resolve("pushed"));

            assertThat(first.get()).isInstanceOf(SubmissionResult.Accepted.class);
            assertThat(second.get()).asString().contains("CONFLICTING_CONTENT", "is now at");
        }
    }

    @Test
    void newLeaderOfIdleQueueDeletesUnusedPins(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        String expiredPin = CommitPins.PREFIX + "0-" + "0".repeat(36);
        remote.getRemoteGit().runCommand("update-ref", expiredPin, TestRemote.MAINLINE);
        RepositoryConfig repository = RepositoryConfig.of(remote.getUrl());
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        InMemoryQueueService queue = new InMemoryQueueService();

        try (BranchService branches = createService(directory, repository, mirror, queue)) {
            queue.role = ReplicationStatus.Role.FOLLOWER;
            branches.runMaintenance();
            assertThat(mirror.listRemoteRefs(CommitPins.PREFIX)).contains(expiredPin);

            queue.role = ReplicationStatus.Role.LEADER;
            branches.runMaintenance();
            assertThat(mirror.listRemoteRefs(CommitPins.PREFIX)).isEmpty();
        }
    }

    private static BranchService createService(
            Path directory, RepositoryConfig repository, Mirror mirror, InMemoryQueueService queue) throws IOException {
        CoordinatorConfig config = ClusterDefinition.createOnFreePorts(1, 1)
                .withRepository(repository, new BuildConfig(repository.url(), "true", Duration.ofMinutes(1)))
                .createCoordinatorConfig(0, directory);
        TargetAnalyzer analyzer = TargetAnalyzer.create(mirror, repository);
        MainlineRecorder recorder = new MainlineRecorder(
                LandingQueue.of(queue, id -> null),
                mirror,
                new MainlineInspector(mirror, analyzer, id -> null),
                LandingOptions.DEFAULT,
                LandingGuard.NONE);
        return new BranchService(config, queue, mirror, analyzer, CommitOptions.DEFAULT, recorder);
    }
}
