package io.mergeq.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.coordinator.landing.LandingQueue;
import io.mergeq.coordinator.landing.MainlineRecorder;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.submission.CommitPins;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.replication.ReplicationStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BranchServiceTest {
    @Test
    void newLeaderOfIdleQueueDeletesUnusedPins(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        String expiredPin = CommitPins.PREFIX + "0-" + "0".repeat(36);
        remote.getRemoteGit().runCommand("update-ref", expiredPin, TestRemote.MAINLINE);
        RepositoryConfig repository = RepositoryConfig.of(remote.getUrl());
        CoordinatorConfig config = ClusterDefinition.createOnFreePorts(1, 1)
                .withRepository(repository, new BuildConfig(remote.getUrl(), "true", Duration.ofMinutes(1)))
                .createCoordinatorConfig(0, directory);
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        InMemoryQueueService queue = new InMemoryQueueService();
        TargetAnalyzer analyzer = TargetAnalyzer.create(mirror, repository);
        MainlineRecorder recorder = new MainlineRecorder(
                LandingQueue.of(queue, id -> null),
                mirror,
                new MainlineInspector(mirror, analyzer, id -> null),
                LandingOptions.DEFAULT);

        try (BranchService branches =
                new BranchService(config, queue, mirror, analyzer, CommitOptions.DEFAULT, recorder)) {
            queue.role = ReplicationStatus.Role.FOLLOWER;
            branches.runMaintenance();
            assertThat(mirror.listRemoteRefs(CommitPins.PREFIX)).contains(expiredPin);

            queue.role = ReplicationStatus.Role.LEADER;
            branches.runMaintenance();
            assertThat(mirror.listRemoteRefs(CommitPins.PREFIX)).isEmpty();
        }
    }
}
