package io.mergeq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.InProcessCommands;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Credentials;
import io.mergeq.config.Role;
import io.mergeq.config.User;
import io.mergeq.config.WorkerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterCommandTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            up     | --coordinators=2  | --coordinators must be one of [1, 3, 5], but was 2
            up     | --workers=-1      | --workers must be from 0 to
            up     | --workers=many    | --workers
            up     | --budget=0        | --budget': must be an integer from 1
            up     | --policy=fastest  | --policy': must be one of [
            up     | --base-port=65534 | --base-port 65534 is too high
            up     | --unknown         | Unknown option
            status | --json            | contains no coordinator
            init   | host:7400         | must be a host name
            """)
    void rejectsInvalidArgument(String subcommand, String argument, String expectedError) throws IOException {
        CommandResult result = runClusterCommand(subcommand, argument).assertExitStatus(ExitStatus.USAGE_ERROR);

        assertThat(result.standardError()).contains(expectedError).hasLineCount(1);
        assertThat(new ClusterDirectory(root).containsCluster()).isFalse();
    }

    @Test
    void rejectsBusyPortBeforeCreatingCluster() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CommandResult result = runClusterCommand("up", "--coordinators=1", "--base-port=" + socket.getLocalPort());

            assertThat(result.assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                    .contains("port " + socket.getLocalPort() + " is in use");
            assertThat(new ClusterDirectory(root).containsCluster()).isFalse();
        }
    }

    @Test
    void generatesSelfContainedDirectories(@TempDir Path otherMachine) throws IOException {
        runClusterCommand("init", "a.invalid", "b.invalid", "c.invalid").assertSuccess();
        CoordinatorConfig coordinator =
                CoordinatorConfig.load(Files.move(root.resolve("coordinator-1"), otherMachine.resolve("a"))
                        .resolve("coordinator.yaml"));
        Path workerFile =
                Files.move(root.resolve("worker"), otherMachine.resolve("b")).resolve("worker.yaml");
        WorkerConfig worker = WorkerConfig.load(workerFile, Optional.of("builder"));
        ClientConfig client = ClientConfig.load(root.resolve("client.yaml"));

        assertThat(coordinator.tls().orElseThrow().createSslContext()).isNotNull();
        assertThat(worker.tls().orElseThrow().trustedCertificate())
                .hasSameTextualContentAs(client.tls().orElseThrow().trustedCertificate());
        assertThat(client.urls())
                .map(URI::toString)
                .containsExactly("https://a.invalid:7400", "https://b.invalid:7400", "https://c.invalid:7400");
        assertThat(coordinator.credentials().isWorkerToken(worker.token().value()))
                .isTrue();
        assertThat(workerFile)
                .content()
                .doesNotContain(
                        coordinator.credentials().peerToken().value(),
                        client.token().value());
    }

    @Test
    void refusesToOverwriteCluster() {
        runClusterCommand("init", "a.invalid").assertSuccess();

        assertThat(runClusterCommand("init", "a.invalid")
                        .assertExitStatus(ExitStatus.USAGE_ERROR)
                        .standardError())
                .contains("already contains a cluster");
    }

    @Test
    void addsAndRemovesUserWithoutRestart() {
        runClusterCommand("init", "a.invalid", "b.invalid", "c.invalid").assertSuccess();
        Credentials credentials = CoordinatorConfig.load(root.resolve("coordinator-3/coordinator.yaml"))
                .credentials();

        String configFile = runClusterCommand("add-user", "mei", "--json")
                .assertSuccess()
                .parseJson()
                .get("client_config")
                .asText();
        String token = ClientConfig.load(Path.of(configFile)).token().value();
        runClusterCommand("add-user", "mei").assertExitStatus(ExitStatus.USAGE_ERROR);
        assertThat(credentials.findUser(token)).map(User::role).contains(Role.SUBMITTER);

        runClusterCommand("remove-user", "admin").assertExitStatus(ExitStatus.USAGE_ERROR);
        runClusterCommand("remove-user", "mei").assertSuccess();
        assertThat(credentials.findUser(token)).isEmpty();
    }

    @Test
    void revokesTokenInTheUsersFileThatTheCoordinatorReads() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        runClusterCommand("add-user", "mei").assertSuccess();
        Path configFile = root.resolve("coordinator-1/coordinator.yaml");
        Files.copy(configFile.resolveSibling("users.yaml"), root.resolve("shared-users.yaml"));
        Files.writeString(configFile, Files.readString(configFile).replace("./users.yaml", "../shared-users.yaml"));

        runClusterCommand("remove-user", "mei").assertSuccess();

        assertThat(CoordinatorConfig.load(configFile)
                        .credentials()
                        .users()
                        .getUsersByTokenHash()
                        .values())
                .map(User::name)
                .containsExactly("admin");
    }

    private CommandResult runClusterCommand(String subcommand, String... arguments) {
        return InProcessCommands.runCommand(
                Stream.concat(Stream.of("cluster", subcommand, "--data-dir=" + root), Arrays.stream(arguments))
                        .toArray());
    }
}
