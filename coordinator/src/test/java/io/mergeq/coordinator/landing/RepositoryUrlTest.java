package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepositoryUrlTest {
    @TempDir
    Path directory;

    private LandingFixture queue;

    @BeforeEach
    void landOneChangeAndBuildAnother() throws IOException {
        queue = new LandingFixture(directory);
        queue.submitChange("landed", "x/a", "a");
        queue.runBuilds("landed");
        queue.runLander();
        queue.submitChange("pending", "y/b", "b");
        queue.runBuilds("pending");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--mirror", "--bare"})
    void landsOnRemoteThatMovedAndAdvanced(String cloneOption) throws IOException {
        queue.remote.pushToMainline(Map.of("z/direct", "direct"));
        Path copy = directory.resolve("copy.git");
        queue.remote.getRemoteGit().runCommand("clone", cloneOption, queue.remote.getUrl(), copy.toString());

        replaceRemote(copy);
        queue.runLander();

        queue.assertLanded("landed", "pending");
    }

    @Test
    void refusesAnotherRepositoryUntilTheUrlIsCorrected() throws IOException {
        Path original = replaceRemote(createUnrelatedRemote());

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError()).contains("repository.url");

        replaceRemote(original);
        queue.runLander();
        queue.assertLanded("landed", "pending");
    }

    @Test
    void treatsUnrelatedHistoryAsRewriteIfTheRemoteHasTheFence() throws IOException {
        replaceRemote(createUnrelatedRemote());
        queue.remote.getRemoteGit().runCommand("update-ref", RemoteRefs.FENCE_REF, "HEAD");

        queue.cancelChange("pending");
        queue.runLander();

        assertThat(queue.getMainline().getCommit()).isEqualTo(queue.remote.resolveRevision("main"));
        assertThat(queue.getMainline().getLastRewrite()).isNotNull();
    }

    /** Starts a new leader whose URL leads to {@code repository}, and returns the new path of the previous remote. */
    private Path replaceRemote(Path repository) throws IOException {
        Path remote = Path.of(queue.remote.getUrl());
        Path previous = Files.move(
                remote, Files.createTempDirectory(directory, "previous").resolve("remote.git"));
        Files.move(repository, remote);
        queue.replaceLeader();
        return previous;
    }

    private Path createUnrelatedRemote() throws IOException {
        TestRemote remote = new TestRemote(directory.resolve("unrelated"));
        remote.getCloneGit().runCommand("commit", "--amend", "--message=Another root");
        remote.getCloneGit().runCommand("push", "--force", remote.getUrl(), "HEAD:main");
        return Path.of(remote.getUrl());
    }
}
