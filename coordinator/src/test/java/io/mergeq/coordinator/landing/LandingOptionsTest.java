package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Git;
import io.mergeq.git.landing.LandingOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LandingOptionsTest {
    private static final String FENCE_BRANCH = "refs/heads/mergeq/fence";

    private final Path directory;
    private final LandingFixture queue;
    private final Git remoteGit;

    LandingOptionsTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        queue = new LandingFixture(directory);
        remoteGit = queue.remote.getRemoteGit();
    }

    @Test
    void landsSignedMergeCommitsAcrossFailover() throws Exception {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v ssh-keygen").start().waitFor() == 0,
                "ssh-keygen is not on PATH");
        Path key = directory.resolve("key");
        assertThat(new ProcessBuilder("ssh-keygen", "-q", "-t", "ecdsa", "-N", "", "-f", key.toString())
                        .start()
                        .waitFor())
                .isZero();
        Path signers = Files.writeString(
                directory.resolve("signers"), "bot@example.com " + Files.readString(directory.resolve("key.pub")));
        remoteGit.runCommand("config", "gpg.ssh.allowedSignersFile", signers.toString());
        setOptions(new LandingOptions(new CommitOptions(true, "Bot <bot@example.com>", key), FENCE_BRANCH));
        BranchFixture branches = new BranchFixture(queue);
        branches.submitNewBranch("parent", "main", Map.of("x/a", "1"));
        String child = branches.submitNewBranch("child", "parent", Map.of("x/a", "2"));
        queue.runBuilds("parent", "child");

        queue.runStep();
        queue.replaceLeader();
        queue.runLander();

        queue.assertLanded("parent", "child");
        assertThat(queue.remote.resolveRevision("main^2")).isEqualTo(child);
        assertThat(remoteGit
                        .runCommand("log", "-2", "--first-parent", "--format=%G? %cn")
                        .output())
                .isEqualTo("G Bot\nG Bot\n");
        queue.remote.commitAndPush("forged", "Title\n\nmergeq-change-id: other");
        assertThatThrownBy(() -> branches.submitBranch("forged")).hasMessageContaining("has a Mergeq- trailer");
    }

    @Test
    void fenceBranchNeedsNoForcePush() throws IOException {
        remoteGit.runCommand("config", "receive.denyNonFastForwards", "true");
        for (String id : List.of("a", "b")) {
            setOptions(new LandingOptions(CommitOptions.DEFAULT, FENCE_BRANCH));
            queue.submitChange(id, "x/" + id, id);
            queue.runBuilds(id);
            queue.runLander();
        }

        queue.assertLanded("a", "b");
        assertThat(remoteGit.runCommand("rev-list", "--count", FENCE_BRANCH).getFirstLine())
                .isEqualTo("2");
    }

    @Test
    void waitsForMinimumIntervalBetweenPushes() throws IOException {
        queue.schedule = new PushSchedule(Duration.ofSeconds(10));
        setOptions(new LandingOptions(CommitOptions.DEFAULT, FENCE_BRANCH));
        for (String id : List.of("a", "b", "c")) {
            queue.submitChange(id, "x/" + id, id);
            queue.runBuilds(id);
            queue.runLander();
        }
        queue.assertLanded("a");

        // Each step advances the fixture's clock by at least a second.
        for (int step = 0; step < 10; step++) {
            queue.runStep();
        }

        queue.assertLanded("a", "b", "c");
        assertThat(remoteGit.runCommand("rev-list", "--count", FENCE_BRANCH).getFirstLine())
                .isEqualTo("2");
    }

    @Test
    void waitsForMinimumIntervalAfterAPushOfTheFenceAlone() throws IOException {
        queue.schedule = new PushSchedule(Duration.ofHours(1));
        setOptions(new LandingOptions(CommitOptions.DEFAULT, FENCE_BRANCH));
        queue.submitChange("a", "x/a", "a");
        queue.executeCommand(new MainlineCommand.RequestFence());
        queue.runLander();
        queue.runBuilds("a");

        queue.runLander();
        queue.assertLanded();

        queue.advanceLanderClock(Duration.ofHours(1));
        queue.runLander();
        queue.assertLanded("a");
    }

    @Test
    void waitsForMinimumIntervalAfterTheLandingOfAnotherLeader() throws IOException {
        queue.latestLandingTime = Optional.of(LandingFixture.LANDER_START_TIME);
        queue.schedule = new PushSchedule(Duration.ofHours(1));
        setOptions(new LandingOptions(CommitOptions.DEFAULT, FENCE_BRANCH));
        queue.submitChange("a", "x/a", "a");
        queue.runBuilds("a");

        queue.runLander();
        queue.assertLanded();

        queue.advanceLanderClock(Duration.ofHours(1));
        queue.runLander();
        queue.assertLanded("a");
    }

    @Test
    void queuesOfOneRepositoryShareTheIntervalInTheOrderOfTheirRequests() throws IOException {
        Duration interval = Duration.ofHours(1);
        PushSchedule schedule = new PushSchedule(interval);
        LandingFixture other = new LandingFixture(Files.createDirectory(directory.resolve("other")));
        for (LandingFixture fixture : List.of(queue, other)) {
            fixture.schedule = schedule;
            fixture.restartLeader();
            fixture.submitChange("a", "x/a", "a");
            fixture.runBuilds("a");
        }
        queue.runLander();
        other.advanceLanderClock(Duration.ofMinutes(10));
        other.runLander();
        queue.assertLanded("a");
        other.assertLanded();

        queue.submitChange("b", "x/b", "b");
        queue.runBuilds("b");
        for (LandingFixture fixture : List.of(queue, other)) {
            fixture.advanceLanderClock(interval);
            fixture.runLander();
        }
        queue.assertLanded("a");
        other.assertLanded("a");

        queue.advanceLanderClock(interval.plusMinutes(1));
        queue.runLander();
        queue.assertLanded("a", "b");
    }

    @Test
    void blockedChangeDelaysOnlyItsDependents() throws IOException {
        Set<ChangeId> blocked = new HashSet<>(Set.of(new ChangeId("a")));
        queue.check = changes -> blocked;
        queue.restartLeader();
        queue.submitChange("a", "x/a", "1");
        queue.submitChange("b", "x/b", "1");
        queue.submitChange("c", "y/c", "1");
        queue.submitChange(queue.remote.createBranch("child", Map.of("z/child", "1")), "z", "a");
        queue.runBuilds("a", "b", "c", "child");

        queue.runLander();
        queue.assertLanded("c");

        blocked.clear();
        queue.runLander();
        queue.assertLanded("c", "a", "b", "child");
    }

    private void setOptions(LandingOptions options) throws IOException {
        queue.options = options;
        queue.replaceLeader();
    }
}
