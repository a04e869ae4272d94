package io.mergeq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.InProcessCommands;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.WorkerConfig;
import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@RequiresSandbox
class RepositoryOptionsTest {
    @TempDir
    Path directory;

    @Test
    void writesAbsoluteRepositoryPathAndCommandsToNodeFiles() throws IOException {
        String url = new TestRemote(directory).getUrl();
        Path relativePath = Path.of("").toAbsolutePath().relativize(Path.of(url));
        String command = "echo \"a: b\" # 'c'\nmake";

        runInit(
                        "--repository=" + relativePath,
                        "--build-command",
                        command,
                        "--build-timeout=5m",
                        "--target-command=true",
                        "--sandbox-read=tools",
                        "--sandbox-env=A=b: c")
                .assertSuccess();

        assertThat(WorkerConfig.load(directory.resolve("worker/worker.yaml"), Optional.of("worker"))
                        .build())
                .contains(new BuildConfig(
                        url, command, Duration.ofMinutes(5), createSandboxConfig("worker/worker.yaml")));
        assertThat(CoordinatorConfig.load(directory.resolve("coordinator-1/coordinator.yaml"))
                        .repository())
                .contains(new RepositoryConfig(url, Optional.of("true"), Duration.ofMinutes(1))
                        .withSandbox(createSandboxConfig("coordinator-1/coordinator.yaml")));
    }

    @ParameterizedTest
    @CsvSource({"missing, cannot be read", "empty.git, has no commit on its default branch", "clone, has a working tree"
    })
    void refusesUnusableRepositoryBeforeCreatingCluster(String name, String expectedError) throws IOException {
        new TestRemote(directory).getRemoteGit().runCommand("init", "--bare", "../empty.git");

        CommandResult result = runInit("--repository=" + directory.resolve(name), "--build-command=true");

        assertThat(result.assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                .contains(expectedError);
        assertThat(new ClusterDirectory(directory).containsCluster()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"--build-command=true, require --repository", "--build-command=, must not be blank"})
    void refusesIncompleteOptions(String option, String expectedError) {
        assertThat(runInit(option).assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                .contains(expectedError);
    }

    /** A worker without the section {@code build} would simulate builds, and pass every change. */
    @Test
    void givesWorkersTheRepositoryWithoutABuildCommand() throws IOException {
        String url = new TestRemote(directory).getUrl();

        runInit("--repository=" + url).assertSuccess();

        BuildConfig build = WorkerConfig.load(directory.resolve("worker/worker.yaml"), Optional.of("worker"))
                .build()
                .orElseThrow();
        assertThat(build.repositoryUrl()).isEqualTo(url);
        assertThat(build.command()).isEmpty();
    }

    @Test
    void refusesLocalWorkersWithoutABuildCommand() {
        CommandResult result =
                InProcessCommands.runCommand("cluster", "up", "--data-dir=" + directory, "--repository=.");

        assertThat(result.assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                .contains("requires --build-command, or --workers 0");
    }

    @ParameterizedTest
    @CsvSource({"secret/1", "secret 1", "1@secret", "secret#1", "secret?1"})
    void refusesUnencodedPasswordWithoutRepeatingIt(String password) {
        CommandResult result =
                runInit("--repository=https://ada:" + password + "@git.invalid/a", "--build-command=true");

        assertThat(result.assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                .contains("percent-encode")
                .doesNotContain("secret");
    }

    @Test
    void givesWorkersNoCredentialThatCanPush() throws IOException {
        TestRemote remote = new TestRemote(directory);
        try (GitHttpServer server = new GitHttpServer(remote)) {
            String repository = "--repository=" + server.getUrl();
            String workerRepository =
                    "--worker-repository=http://bot:%s@127.0.0.1:%d/".formatted(GitHttpServer.SECRET, server.getPort());

            assertThat(runInit(repository, "--build-command=true").standardError())
                    .contains("cannot be read", "--worker-repository");
            assertThat(runInit(repository, workerRepository, "--build-command=true")
                            .standardError())
                    .contains("can push")
                    .doesNotContain(GitHttpServer.SECRET);

            remote.getRemoteGit().runCommand("config", "http.receivepack", "false");
            runInit(
                            repository,
                            workerRepository,
                            "--build-command=true",
                            "--base-port=" + LoopbackPorts.findFreeRange(2))
                    .assertSuccess();
            Path workerFile = directory.resolve("worker/worker.yaml");
            assertThat(workerFile).content().contains("//bot:").doesNotContain("//ada:");

            remote.getRemoteGit().runCommand("config", "http.receivepack", "true");
            assertThatThrownBy(() -> WorkerNode.start(WorkerConfig.load(workerFile, Optional.of("a"))))
                    .hasMessageContaining("this worker can push");
        }
    }

    private SandboxConfig createSandboxConfig(String configFile) {
        return new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP,
                List.of(Path.of("tools").toAbsolutePath()),
                List.of(),
                List.of("A=b: c"),
                Optional.of(directory.resolve(configFile)));
    }

    private CommandResult runInit(String... options) {
        return InProcessCommands.runCommand(
                Stream.concat(Stream.of("cluster", "init", "--data-dir=" + directory, "127.0.0.1"), Stream.of(options))
                        .toArray());
    }
}
