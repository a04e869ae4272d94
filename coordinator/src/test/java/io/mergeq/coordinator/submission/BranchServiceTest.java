package io.mergeq.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.MoreExecutors;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.HealthProblem;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.coordinator.landing.LandingGuard;
import io.mergeq.coordinator.landing.LandingQueue;
import io.mergeq.coordinator.landing.MainlineRecorder;
import io.mergeq.coordinator.reporting.ChangeMapper;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.MoveRecords;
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
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void waitingSubmissionsHoldNoThreadAndCountTheirWaitAsLatency(@TempDir Path directory) throws Exception {
        TestRemote remote = new TestRemote(directory);
        remote.pushToMainline(Map.of("app/source", "1"));
        remote.createBranch("slow", Map.of("app/input", "1"));
        remote.createBranch("quick", Map.of("app/source", "2"));
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        InMemoryQueueService queue = new InMemoryQueueService();
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, mirror.fetchMainline(), false, List.of(), false, List.of(), List.of()), 0));
        queue.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        String command = """
                if test -e */input; then touch '%1$s/started'; until test -e '%1$s/released'; do sleep 0.1; done; fi
                echo "{format: mergeq-targets/1, inputs: {contents: ['*/input']}, targets: [{name: all, paths: [.]}]}"
                """.formatted(directory);
        RepositoryConfig repository = new RepositoryConfig(remote.getUrl(), Optional.of(command), Duration.ofMinutes(5))
                .withSandbox(SandboxConfig.of(SandboxConfig.Type.NONE));

        try (BranchService branches = createService(directory, repository, mirror, queue)) {
            branches.runMaintenance();
            Future<SubmissionResult> slow =
                    branches.submitBranch(new BranchRequest(new ChangeId("slow"), "slow", "ada", false));
            await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(directory.resolve("started")));
            long startNs = System.nanoTime();
            assertThat(branches.submitBranch(new BranchRequest(new ChangeId("quick"), "quick", "ada", false))
                            .get())
                    .isInstanceOf(SubmissionResult.Accepted.class);
            long minDelayMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis();
            Files.createFile(directory.resolve("released"));

            assertThat(slow.get()).isInstanceOf(SubmissionResult.Accepted.class);
            ChangeSummary summary = queue.readState(view ->
                            ChangeMapper.toSummary(view.findUndecidedChange(new ChangeId("slow")), view.getName()))
                    .join();
            assertThat(summary.acceptedAtMs() - summary.computeStartMs())
                    .isPositive()
                    .isGreaterThanOrEqualTo(minDelayMs);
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

    @Test
    void leaderFetchesCommitThatAnotherCoordinatorAccepted(@TempDir Path directory) throws Exception {
        TestRemote remote = new TestRemote(directory);
        String commit = remote.createBranch("feature", Map.of("file", "1")).commit();
        RepositoryConfig repository = RepositoryConfig.of(remote.getUrl());
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        Mirror leaderMirror = Mirror.open(directory.resolve("leader"), remote.getUrl());
        InMemoryQueueService queue = new InMemoryQueueService();
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, mirror.fetchMainline(), false, List.of(), false, List.of(), List.of()), 0));
        queue.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));

        try (BranchService accepting = createService(directory, repository, mirror, queue);
                BranchService leader = createService(directory, repository, leaderMirror, queue)) {
            accepting
                    .submitBranch(new BranchRequest(new ChangeId("fix"), "feature", "ada", false))
                    .get();
            leader.runMaintenance();
        }

        assertThat(leaderMirror.containsCommits(List.of(commit))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coordinatorThatHasCommitPushesLostPin(boolean isOnlyOnFollower, @TempDir Path directory) throws Exception {
        TestRemote remote = new TestRemote(directory);
        String commit = remote.createBranch("feature", Map.of("file", "1")).commit();
        RepositoryConfig repository = RepositoryConfig.of(remote.getUrl());
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        InMemoryQueueService queue = new InMemoryQueueService();
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, mirror.fetchMainline(), false, List.of(), false, List.of(), List.of()), 0));
        queue.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        ClusterHealth health = new ClusterHealth(InstantSource.system());

        try (BranchService accepting = createService(directory, repository, mirror, queue, health);
                BranchService leader = createService(
                        directory,
                        repository,
                        Mirror.open(directory.resolve("other"), remote.getUrl()),
                        queue,
                        health)) {
            accepting
                    .submitBranch(new BranchRequest(new ChangeId("fix"), "feature", "ada", false))
                    .get();
            accepting.runMaintenance();
            String pin = mirror.listRemoteRefs(CommitPins.PREFIX);
            remote.getRemoteGit()
                    .runCommand(
                            "update-ref", "-d", pin.substring(pin.indexOf('\t')).strip());
            remote.getRemoteGit().runCommand("branch", "-D", "feature");
            remote.getRemoteGit().runCommand("gc", "--prune=now");
            if (isOnlyOnFollower) {
                for (int round = 0; round < PinRepair.ROUNDS_BEFORE_HOLD; round++) {
                    assertThat(readHoldReason(queue)).isEmpty();
                    leader.runMaintenance();
                }
                assertThat(readHoldReason(queue)).contains(HoldReason.COMMIT_MISSING);
                health.runChecks();
                assertThat(health.findProblem(HealthProblem.Kind.COMMIT_MISSING)
                                .orElseThrow()
                                .message())
                        .endsWith("fix");
                queue.role = ReplicationStatus.Role.FOLLOWER;
            }

            accepting.runMaintenance();

            assertThat(mirror.listRemoteRefs(CommitPins.PREFIX)).isEqualTo(pin).startsWith(commit);
            queue.role = ReplicationStatus.Role.LEADER;
            leader.runMaintenance();
            health.runChecks();
            assertThat(health.listProblems()).isEmpty();
            assertThat(readHoldReason(queue)).isEmpty();
        }
    }

    @Test
    void followerKeepsAndRestoresRecordOfForcePushThatRemoteLoses(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        Mirror leaderMirror = Mirror.open(directory.resolve("leader"), remote.getUrl());
        String tip = leaderMirror.fetchMainline();
        String secret = remote.createBranch("later", Map.of("secret", "1")).commit();
        remote.createBranch("later", "later", Map.of("file", "1"));
        new MoveRecords(leaderMirror).recordRemovedCommits(secret, tip);
        String listing = leaderMirror.listRemoteRefs("refs/mergeq/removed/");
        InMemoryQueueService queue = new InMemoryQueueService();
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, secret, false, List.of(), false, List.of(), List.of()), 0));
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(secret, tip, true, List.of(), false, List.of(), List.of()), 0));
        queue.role = ReplicationStatus.Role.FOLLOWER;
        Mirror mirror = Mirror.open(directory.resolve("follower"), remote.getUrl());

        try (BranchService follower = createService(directory, RepositoryConfig.of(remote.getUrl()), mirror, queue)) {
            follower.runMaintenance();
            remote.getRemoteGit()
                    .runCommand(
                            "update-ref",
                            "-d",
                            listing.substring(listing.indexOf('\t')).strip());
            queue.role = ReplicationStatus.Role.LEADER;

            assertThatThrownBy(
                            follower.submitBranch(new BranchRequest(new ChangeId("later"), "later", "ada", false))::get)
                    .hasMessageContainingAll(secret, "which a force-push removed");
            follower.runMaintenance();
            assertThat(mirror.listRemoteRefs("refs/mergeq/removed/")).isEqualTo(listing);
        }
    }

    private static Optional<HoldReason> readHoldReason(InMemoryQueueService queue) {
        return queue.readState(view -> Optional.ofNullable(
                        view.findUndecidedChange(new ChangeId("fix")).getHoldReason()))
                .join();
    }

    private static BranchService createService(
            Path directory, RepositoryConfig repository, Mirror mirror, InMemoryQueueService queue) throws IOException {
        return createService(directory, repository, mirror, queue, new ClusterHealth(InstantSource.system()));
    }

    private static BranchService createService(
            Path directory,
            RepositoryConfig repository,
            Mirror mirror,
            InMemoryQueueService queue,
            ClusterHealth health)
            throws IOException {
        CoordinatorConfig config = ClusterDefinition.createOnFreePorts(1, 1)
                .withRepository(repository, new BuildConfig(repository.url(), "true", Duration.ofMinutes(1)))
                .createCoordinatorConfig(0, directory);
        TargetAnalyzer analyzer = TargetAnalyzer.create(mirror, repository);
        MainlineRecorder recorder = new MainlineRecorder(
                LandingQueue.of(queue),
                mirror,
                new MainlineInspector(mirror, analyzer, id -> null),
                LandingOptions.DEFAULT,
                LandingGuard.NONE);
        return new BranchService(
                config,
                queue,
                mirror,
                analyzer,
                CommitOptions.DEFAULT,
                recorder,
                health,
                MoreExecutors.newSequentialExecutor(ForkJoinPool.commonPool()));
    }
}
