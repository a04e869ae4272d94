package io.mergeq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.InProcessCommands;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Credentials;
import io.mergeq.config.Peer;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.RevocationsMarker;
import io.mergeq.config.Role;
import io.mergeq.config.Token;
import io.mergeq.config.User;
import io.mergeq.config.WorkerConfig;
import io.mergeq.config.WorkerCredential;
import io.mergeq.coordinator.queues.NodeDirectories;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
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

    @Test
    void rotationChangesOnlyTheTokens() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        Path configFile = root.resolve("coordinator-1/coordinator.yaml");
        Files.move(configFile.resolveSibling("users.yaml"), root.resolve("shared-users.yaml"));
        String edited = "# The first machine.\n"
                + Files.readString(configFile)
                        .replace("./users.yaml", "../shared-users.yaml # Shared.")
                        .replace("credentials:\n", "credentials: # Secret.\n  # Rotated yearly.\n")
                        .replace("./data", "~/mergeq-data");
        Files.writeString(configFile, "\uFEFF" + edited.replace("\n", "\r\n"));
        String oldToken =
                CoordinatorConfig.load(configFile).credentials().peerToken().value();

        List.of("begin", "switch", "finish")
                .forEach(step -> runClusterCommand("rotate-token", step).assertSuccess());

        String newToken =
                CoordinatorConfig.load(configFile).credentials().peerToken().value();
        assertThat(newToken).isNotEqualTo(oldToken);
        assertThat(configFile).hasContent(edited.replace(oldToken, newToken));
        assertThat(configFile.resolveSibling("users.yaml")).doesNotExist();
    }

    @Test
    void addedWorkerKeepsThePathsAndCommentsOfTheTemplate() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        Files.writeString(root.resolve("worker/worker.yaml"), """
                build:
                  repository_url: ~/repository.git
                  command: |
                    make all # Not a comment of the file.
                    make test
                  sandbox:
                    readable_paths:
                      # Maven
                      - ~/.m2/settings.xml # Mirrors.
                      - ../tools
                    writable_paths: [~/cache] # Shared.
                """, StandardOpenOption.APPEND);

        runClusterCommand("add-worker", "builder").assertSuccess();
        runClusterCommand("rotate-token", "begin").assertSuccess();
        runClusterCommand("rotate-token", "switch").assertSuccess();

        Path file = root.resolve("workers/builder/worker.yaml");
        assertThat(file)
                .content()
                .contains(
                        "name: builder",
                        "~/repository.git",
                        "# Maven",
                        "~/.m2/settings.xml # Mirrors.",
                        "[~/cache] # Shared.",
                        root.resolve("tools").toString());
        assertThat(WorkerConfig.load(file).build().orElseThrow().command().orElseThrow())
                .isEqualTo("make all # Not a comment of the file.\nmake test\n");
    }

    @Test
    void writesAControlCharacterAsAnEscapeAndRefusesBase64() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        Path file = root.resolve("worker/worker.yaml");
        BuildConfig build = new BuildConfig("/repository.git", "echo '\u001b[1mTests'; make", Duration.ofHours(1));

        new ConfigEditor(file).updateWorker(config -> config.withBuild(build));
        WorkerConfig.load(file).save(file);

        assertThat(WorkerConfig.load(file).build().orElseThrow().command()).isEqualTo(build.command());
        Files.writeString(file, Files.readString(file).replaceAll("command: .*", "command: !!binary bWFrZQ=="));
        assertThatThrownBy(() -> WorkerConfig.load(file)).hasMessageContaining("is a tag");
    }

    @Test
    void editKeepsTheModeAndEveryComment() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        Path file = root.resolve("worker/worker.yaml");
        Files.writeString(
                file,
                "#cluster_id: staging\n" + Files.readString(file)
                        + "labels: [ # Platforms.\n  linux, # Most.\n  # Few.\n  mac]\n");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));

        new ConfigEditor(file).setClusterId("new");

        assertThat(file).content().contains("#cluster_id: staging", "# Platforms.", "# Most.", "# Few.");
        assertThat(WorkerConfig.load(file).clusterId()).isEqualTo("new");
        assertThat(WorkerConfig.load(file).labels()).containsExactly("linux", "mac");
        assertThat(Files.getPosixFilePermissions(file)).hasSize(3);
    }

    @Test
    void additionLeavesATrustFileOutsideTheDirectory(@TempDir Path otherDirectory) throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        Path bundle = Files.copy(root.resolve("ca.pem"), otherDirectory.resolve("bundle.pem"));
        Path clientFile = root.resolve("client.yaml");
        Files.writeString(clientFile, Files.readString(clientFile).replace("./ca.pem", bundle.toString()));
        CoordinatorEditor editor = new CoordinatorEditor(new ClusterDirectory(root));

        editor.addCoordinator(editor.defineCoordinator("b.invalid", Optional.empty(), List.of()), List.of());

        assertThat(bundle).hasSameTextualContentAs(root.resolve("ca.pem"));
        assertThat(editor.listTrustFiles(false)).containsExactly(bundle);
    }

    @ParameterizedTest
    @CsvSource({"a.invalid, b.invalid", "c.invalid, c.invalid", "balancer.invalid, balancer.invalid"})
    void publicUrlMovesOnlyFromARemovedCoordinator(String publicHost, String expectedHost) throws IOException {
        runClusterCommand("init", "a.invalid", "b.invalid", "c.invalid").assertSuccess();
        for (int number = 1; number <= 3; number++) {
            Path file = root.resolve("coordinator-" + number + "/coordinator.yaml");
            Files.writeString(
                    file,
                    """

                    repository:
                      url: /repository.git
                      code_host: {type: gitea, url: 'https://gitea.invalid', repository: a/b, public_url: 'https://%s:%d', webhook_secret: %3$s, token: %3$s}
                    """.formatted(
                            publicHost,
                            CoordinatorConfig.load(file).getSelf().httpAddress().port(),
                            Token.generate().value()),
                    StandardOpenOption.APPEND);
            RepositoryConfig own = CoordinatorConfig.load(file).repository().orElseThrow();
            RepositoryCatalog.saveRepository(
                    file,
                    RepositoryConfig.of("/tools.git")
                            .withCodeHost(own.codeHost().orElseThrow(), own.landing()));
        }
        List<String> removedNames = List.of("coordinator-1");
        CoordinatorEditor editor = new CoordinatorEditor(new ClusterDirectory(root));

        editor.addCoordinator(editor.defineCoordinator("d.invalid", Optional.empty(), removedNames), removedNames);

        assertThat(Stream.of(2, 3, 4))
                .map(number -> root.resolve("coordinator-" + number + "/coordinator.yaml"))
                .map(file -> new RepositoryCatalog(
                        CoordinatorConfig.load(file).repository().orElseThrow(), Optional.of(file)))
                .flatMap(catalog -> List.of(catalog.getConfig(""), catalog.getConfig("/tools.git")))
                .map(config -> config.codeHost().orElseThrow().publicUrl().getHost())
                .containsOnly(expectedHost);
    }

    @Test
    void userCommandsKeepCommentsAndSymbolicLinks() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        Path link = root.resolve("coordinator-1/users.yaml");
        Path target = Files.move(link, root.resolve("shared-users.yaml"));
        Files.createSymbolicLink(link, target);
        Files.writeString(target, Files.readString(target).replace("name: admin", "name: admin # On call."));

        runClusterCommand("add-user", "aaron").assertSuccess();

        assertThat(target).content().contains("name: admin # On call.", "name: aaron");
    }

    @Test
    void revokesTokensThatWereIssuedInTheFuture() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        runClusterCommand("add-worker", "builder").assertSuccess();
        Credentials credentials =
                new ClusterDirectory(root).loadCoordinatorCredentials().get(0);
        Token token = new WorkerCredential(
                        WorkerCredential.Kind.WORKER, "builder", System.currentTimeMillis() + 3_600_000)
                .createToken(credentials.peerToken());
        new ConfigEditor(root.resolve("workers/builder/worker.yaml"))
                .updateWorker(config -> config.withIdentity("builder", token));
        runClusterCommand("add-worker", "builder").assertSuccess();

        runClusterCommand("remove-worker", "builder").assertSuccess();

        assertThat(credentials.isWorkerToken(token.value())).isFalse();
    }

    @Test
    void deletedRevocationsAreNeitherReplacedNorOmittedFromANewCoordinator() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        runClusterCommand("remove-worker", "--force", "first").assertSuccess();
        Path first = root.resolve("coordinator-1");
        new RevocationsMarker(CoordinatorConfig.load(first.resolve("coordinator.yaml"))).recordRevocations();
        runClusterCommand("remove-worker", "--force", "second").assertSuccess();

        Files.delete(first.resolve("revoked-workers.yaml"));

        runClusterCommand("remove-worker", "--force", "third").assertExitStatus(ExitStatus.USAGE_ERROR);
        assertThatThrownBy(() -> new CoordinatorEditor(new ClusterDirectory(root))
                        .defineCoordinator("b.invalid", Optional.empty(), List.of()))
                .hasMessageContaining("revoked-workers.yaml is missing");
        Files.delete(first.resolve("data/has-revoked-workers"));
        runClusterCommand("remove-worker", "--force", "third").assertSuccess();
    }

    @Test
    void interruptedAdditionChoosesTheSameCoordinatorAgain() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        ClusterDirectory directory = new ClusterDirectory(root);
        Peer added = new CoordinatorEditor(directory).defineCoordinator("b.invalid", Optional.empty(), List.of());
        Path addedDirectory = new CoordinatorEditor(directory).addCoordinator(added, List.of());
        Files.move(addedDirectory, Path.of(addedDirectory + ".tmp"));

        assertThat(new CoordinatorEditor(directory).defineCoordinator("b.invalid", Optional.empty(), List.of()))
                .isEqualTo(added);
    }

    @Test
    void processOnASharedDataDirectoryBelongsToNoNode(@TempDir Path dataDirectory) throws IOException {
        runClusterCommand("init", "a.invalid", "b.invalid", "c.invalid").assertSuccess();
        for (String name : List.of("coordinator-1", "coordinator-3")) {
            new ConfigEditor(root.resolve(name).resolve("coordinator.yaml"))
                    .updateCoordinator(config -> config.withDataDirectory(dataDirectory));
        }

        assertThat(LocalCluster.load(new ClusterDirectory(root)).listNodes(NodeRole.COORDINATOR))
                .map(LocalNode::sharesDataDirectory)
                .containsExactly(true, false, true);
    }

    @Test
    void replacedWorkerTokenKeepsTheSettings() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        runClusterCommand("add-worker", "--label=arm", "builder").assertSuccess();
        Path file = root.resolve("workers/builder/worker.yaml");
        WorkerConfig before = WorkerConfig.load(file);

        runClusterCommand("remove-worker", "builder").assertSuccess();
        runClusterCommand("add-worker", "builder").assertSuccess();

        WorkerConfig after = WorkerConfig.load(file);
        assertThat(after.token()).isNotEqualTo(before.token());
        assertThat(after.labels()).isEqualTo(before.labels());
    }

    @Test
    void addedCoordinatorGetsSubdirectoriesAndCommentsButNoData() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        Path first = root.resolve("coordinator-1");
        for (String name : List.of("keys/signing", "data/raft/identity", "node.log")) {
            Files.createDirectories(first.resolve(name).getParent());
            Files.writeString(first.resolve(name), "");
        }
        Path file = first.resolve("coordinator.yaml");
        Files.writeString(file, Files.readString(file).replace("- id: coordinator-1", "- id: coordinator-1 # Rack 7."));
        CoordinatorEditor editor = new CoordinatorEditor(new ClusterDirectory(root));

        Path added =
                editor.addCoordinator(editor.defineCoordinator("b.invalid", Optional.empty(), List.of()), List.of());

        assertThat(added.resolve("keys/signing")).exists();
        assertThat(added.resolve("data")).doesNotExist();
        assertThat(added.resolve("node.log")).doesNotExist();
        assertThat(file).content().contains("# Rack 7.", "coordinator-2");
    }

    @Test
    void addedCoordinatorGetsNoDataFromBesideTheConfiguration() throws IOException {
        runClusterCommand("init", "a.invalid").assertSuccess();
        Path first = root.resolve("coordinator-1");
        for (String name : List.of("raft/identity", "history/CURRENT", "mirror/HEAD", "process.lock", "auth/README")) {
            PrivateFiles.replaceFile(first.resolve(name), "");
        }
        Path repositoryFile =
                RepositoryCatalog.saveRepository(first.resolve("coordinator.yaml"), RepositoryConfig.of("/git/tools"));
        PrivateFiles.replaceFile(
                new NodeDirectories(first).getMirrorDirectory("/git/tools").resolve("HEAD"), "");
        Files.move(first.resolve("users.yaml"), first.resolve("auth/users.yaml"));
        Path file = first.resolve("coordinator.yaml");
        Files.writeString(
                file,
                Files.readString(file)
                        .replace("./data", ". # Holds raft/log.")
                        .replace("./users.yaml", "auth/users.yaml"));
        CoordinatorEditor editor = new CoordinatorEditor(new ClusterDirectory(root));

        Path added =
                editor.addCoordinator(editor.defineCoordinator("b.invalid", Optional.empty(), List.of()), List.of());

        assertThat(added.toFile().list())
                .containsExactlyInAnyOrder(
                        "coordinator.yaml",
                        "ca.pem",
                        "certificate.pem",
                        "key.pem",
                        "auth",
                        RepositoryCatalog.DIRECTORY_NAME);
        assertThat(added.resolve(first.relativize(repositoryFile))).hasSameTextualContentAs(repositoryFile);
        assertThat(new NodeDirectories(added).getMirrorDirectory("/git/tools")).doesNotExist();
    }

    @Test
    void interruptedConnectionIsRecordedOnce() throws IOException {
        Files.writeString(root.resolve("connecting"), "https://a.invalid/repository");
        SetupRecord setup = new SetupRecord(new ClusterDirectory(root));

        setup.recordInterruption();
        setup.recordInterruption();

        assertThat(setup.readEntries())
                .map(entry -> entry.change().description())
                .containsExactly(SetupRecord.UNRECORDED_CHANGES.description());
    }

    @Test
    void interruptedCreationIsRepeated() throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        directory.beginCreation();
        directory.writeLocalCluster(ClusterDefinition.createOnFreePorts(3, 1), 1);
        runClusterCommand("add-user", "mei").assertExitStatus(ExitStatus.USAGE_ERROR);

        runClusterCommand("init", "a.invalid").assertSuccess();

        assertThat(LocalCluster.load(directory).listAllNodes())
                .map(LocalNode::name)
                .containsExactly("coordinator-1");
    }

    @Test
    void interruptedCreationIsKeptOnceANodeHasData() throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        directory.beginCreation();
        directory.writeLocalCluster(ClusterDefinition.createOnFreePorts(1, 1), 0);
        Path dataDirectory = Files.createDirectory(root.resolve("coordinator-1/data"));

        runClusterCommand("init", "a.invalid").assertExitStatus(ExitStatus.USAGE_ERROR);

        assertThat(dataDirectory).exists();
    }

    @Test
    void interruptedAdditionOfAUserIsRepeated() throws IOException {
        runClusterCommand("init", "a.invalid", "b.invalid", "c.invalid").assertSuccess();
        Path lastFile = root.resolve("coordinator-3/users.yaml");
        String usersBefore = Files.readString(lastFile);
        runClusterCommand("add-user", "mei").assertSuccess();
        Files.writeString(lastFile, usersBefore);
        String oldToken =
                ClientConfig.load(root.resolve("users/mei/client.yaml")).token().value();

        runClusterCommand("add-user", "mei").assertSuccess();

        String token =
                ClientConfig.load(root.resolve("users/mei/client.yaml")).token().value();
        assertThat(new ClusterDirectory(root).loadCoordinatorCredentials()).allSatisfy(credentials -> {
            assertThat(credentials.findUser(token)).isPresent();
            assertThat(credentials.findUser(oldToken)).isEmpty();
        });
    }

    @Test
    void replacementOnTheSameHostTakesTheSamePorts() throws IOException {
        runClusterCommand("init", "a.invalid", "b.invalid", "c.invalid").assertSuccess();

        assertThat(new CoordinatorEditor(new ClusterDirectory(root))
                        .defineCoordinator("c.invalid", Optional.empty(), List.of("coordinator-3"))
                        .httpAddress()
                        .port())
                .isEqualTo(7400);
    }

    private CommandResult runClusterCommand(String subcommand, String... arguments) {
        return InProcessCommands.runCommand(
                Stream.concat(Stream.of("cluster", subcommand, "--data-dir=" + root), Arrays.stream(arguments))
                        .toArray());
    }
}
