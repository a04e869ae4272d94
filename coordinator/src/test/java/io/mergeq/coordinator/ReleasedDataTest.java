package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.WorkerConfig;
import io.mergeq.coordinator.backup.RestoredQueue;
import io.mergeq.git.Git;
import io.mergeq.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Starts a coordinator on data that a release wrote, which must never be regenerated. Each archive has a Raft directory
 * with a snapshot and later entries, a backup of the same state, and that release's responses. The "killed" archives were left by
 * SIGKILL under load: in format 1 by release 0.2.0; in format 2 by release 0.3.0, during an outage and on a mainline that a
 * push had broken; and in format 3 by release 0.4.0, with stacks, moves and required jobs. Those in format 4, by release 0.5.0,
 * also have pending stacks, held changes, running builds and the git remote. Those in format 5, by release 0.6.0, add groups, several queues,
 * a removed queue, a freeze window and a quarantine. Their budget is 0 and landing is paused, so that the
 * state does not change at the start. The others are from an idle release 0.1.0.
 */
class ReleasedDataTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String REMOTE_NAME = "remote.git";
    private static final List<String> FIELDS_THAT_A_RESTORE_RESETS =
            List.of("builds", "dependencies", "dependency_count");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "format-1/simulated, false",
        "format-1/simulated, true",
        "format-1/git, false",
        "format-1/git, true",
        "format-1/killed-simulated, false",
        "format-1/killed-simulated, true",
        "format-1/killed-git, false",
        "format-1/killed-git, true",
        "format-2/killed-simulated, false",
        "format-2/killed-simulated, true",
        "format-2/killed-git, false",
        "format-2/killed-git, true",
        "format-3/killed-simulated, false",
        "format-3/killed-simulated, true",
        "format-3/killed-git, false",
        "format-3/killed-git, true",
        "format-4/killed-simulated, false",
        "format-4/killed-simulated, true",
        "format-4/killed-git, false",
        "format-4/killed-git, true",
        "format-5/killed-simulated, false",
        "format-5/killed-simulated, true",
        "format-5/killed-git, false",
        "format-5/killed-git, true"
    })
    void servesWhatTheReleaseServed(String mode, boolean restoresBackup) throws IOException {
        extractArchive(Path.of("src/test/resources/storage", mode + "-cluster.zip"));
        ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 1);
        CoordinatorConfig config = createConfig(cluster, mode.endsWith("git"), /* suspicionTimeout= */ "59s");
        if (restoresBackup) {
            CoordinatorStorage.archiveStorage(config, ".old");
            try (RestoredQueue queue = RestoredQueue.loadBackup(directory.resolve("backup.zip"), config)) {
                CoordinatorStorage.createStorage(config, queue.getStore());
            }
        }

        JsonNode expected =
                ApiJson.MAPPER.readTree(directory.resolve("expected.json").toFile());
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            QueueClient client = new QueueClient(cluster.createClientConfig(), TIMEOUT);
            JsonNode events = convertToJson(
                            client.getEvents(0, expected.get("events").size(), Duration.ZERO))
                    .get("events");
            assertThat(ReleasedJson.removeAddedFields(events, expected.get("events")))
                    .isEqualTo(expected.get("events"));
            for (JsonNode change : expected.get("changes")) {
                if (restoresBackup) {
                    // A restore finishes the builds that were still cancelling.
                    change.get("builds").forEach(build -> ((ObjectNode) build).put("state", "finished"));
                    if (change.get("state").asText().equals("pending")) {
                        ((ObjectNode) change).put("hold_reason", "unconfirmed").remove(FIELDS_THAT_A_RESTORE_RESETS);
                    }
                }
                assertThat(ReleasedJson.removeAddedFields(
                                convertToJson(client.getChange(change.get("id").asText())), change))
                        .isEqualTo(change);
            }
            if (expected.has("queues")) {
                JsonNode queues = convertToJson(client.getQueues().listQueues()).get("queues");
                assertThat(queues)
                        .allMatch(queue -> queue.get("conditions").toString().contains("paused"));
                // These depend on the time, the remote and the workers.
                expected.get("queues")
                        .forEach(queue -> ((ObjectNode) queue).remove(List.of("conditions", "slot_count")));
                assertThat(ReleasedJson.removeAddedFields(queues, expected.get("queues")))
                        .isEqualTo(expected.get("queues"));
            }
        }
    }

    @Test
    void landsThePendingChangesOfRelease05() throws IOException {
        Git remote = landPendingChanges("format-4", "false", client -> {
            client.getControls().resumeLanding();
            for (String id : List.of("stack-3", "container", "passed", "earlier")) {
                await().atMost(TIMEOUT).until(() -> client.getChange(id).state() == ChangeState.LANDED);
            }
            assertThat(client.getChange("contained").state()).isEqualTo(ChangeState.FAILED);
            // It conflicts with a force-push, and fails once it has been held for 24 hours.
            assertThat(client.getChange("rewritten").state()).isIn(ChangeState.PENDING, ChangeState.FAILED);
        });
        assertThat(listLandedIds(remote, "main"))
                .containsOnlyOnce("tail", "stack-1", "stack-2", "stack-3", "container", "passed", "urgent", "earlier")
                .containsSubsequence("stack-1", "stack-2", "stack-3")
                .containsSubsequence("urgent", "earlier");
        assertThat(remote.runCommand("ls-tree", "-r", "--name-only", "main")
                        .output()
                        .lines())
                .contains("a/slow1", "c/contained", "c/slow2", "d/passed", "e/slow3", "e/urgent")
                .doesNotContain("a/temporary", "h/secret");
        assertThat(remote.runCommand("show", "main:b/stack").output()).isEqualTo("3\n");
    }

    @Test
    void landsThePendingChangesOfRelease06InEachQueue() throws IOException {
        Git remote = landPendingChanges("format-5", "true", client -> {
            client.forQueue("*").getControls().resumeLanding();
            // That leaves the pause which this queue had before.
            client.forQueue("tools").getControls().resumeLanding();
            for (String id : List.of("slow", "behind", "stack-2", "low", "urgent", "tools-2", "backport")) {
                await().atMost(TIMEOUT).until(() -> client.getChange(id).state() == ChangeState.LANDED);
            }
        });
        assertThat(listLandedIds(remote, "main"))
                .containsOnlyOnce(
                        "first", "revert-first", "second", "slow", "behind", "urgent", "stack-1", "stack-2", "low")
                .containsSubsequence("slow", "behind")
                .containsSubsequence("urgent", "stack-1", "stack-2")
                .doesNotContain("bad", "cancelled");
        assertThat(listLandedIds(remote, "tools")).containsExactly("tools-1", "tools-2");
        assertThat(listLandedIds(remote, "release/1")).containsExactly("backport");
    }

    /** Runs {@code action} while a coordinator on the git archive of {@code format} has a worker and a budget. Returns the remote. */
    private Git landPendingChanges(String format, String buildCommand, Consumer<QueueClient> action)
            throws IOException {
        extractArchive(Path.of("src/test/resources/storage", format, "killed-git-cluster.zip"));
        new Git(directory).runCommand("clone", "--quiet", "--mirror", "remote.bundle", REMOTE_NAME);
        Git remote = new Git(directory.resolve(REMOTE_NAME));
        remote.runCommand("symbolic-ref", "HEAD", "refs/heads/main");
        ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 1);
        CoordinatorConfig config = createConfig(cluster, /* hasRepository= */ true, /* suspicionTimeout= */ "1s");
        Path workerFile = directory.resolve("worker.yaml");
        cluster.withRepository(
                        config.repository().orElseThrow(),
                        new BuildConfig(
                                directory.resolve(REMOTE_NAME).toString(),
                                buildCommand,
                                TIMEOUT,
                                SandboxConfig.of(SandboxConfig.Type.NONE)))
                .createWorkerConfig("new-worker", 4, directory.resolve("worker"))
                .save(workerFile);
        Files.writeString(workerFile, Files.readString(workerFile).replace(cluster.clusterId(), config.clusterId()));

        try (CoordinatorNode unusedCoordinator = CoordinatorNode.start(config);
                WorkerNode unusedWorker = WorkerNode.start(WorkerConfig.load(workerFile))) {
            QueueClient client = new QueueClient(cluster.createClientConfig(), TIMEOUT);
            client.getControls().setBudget(100);
            action.accept(client);
        }
        return remote;
    }

    private static List<String> listLandedIds(Git remote, String branch) throws IOException {
        return remote.runCommand("log", "--reverse", "--format=%(trailers:key=Mergeq-Change-Id,valueonly)", branch)
                .output()
                .lines()
                .filter(line -> !line.isEmpty())
                .toList();
    }

    /**
     * Unless a test creates the repository, the lander cannot change the state. After {@code suspicionTimeout}, the builds of the
     * recorded workers are cancelled.
     */
    private CoordinatorConfig createConfig(ClusterDefinition cluster, boolean hasRepository, String suspicionTimeout)
            throws IOException {
        Path file = directory.resolve("coordinator.yaml");
        cluster.createCoordinatorConfig(0, directory).save(file);
        String clusterId =
                Files.readString(directory.resolve("raft/identity")).replaceAll("(?s).*cluster=(\\S+).*", "$1");
        Files.writeString(
                file,
                Files.readString(file)
                                .replace(cluster.clusterId(), clusterId)
                                .replace("suspicion_timeout: 10s", "suspicion_timeout: " + suspicionTimeout)
                        + (hasRepository ? "repository:\n  url: " + directory.resolve(REMOTE_NAME) + "\n" : ""));
        return CoordinatorConfig.load(file);
    }

    private void extractArchive(Path file) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(file);
                Stream<Path> entries = Files.walk(archive.getPath("/"))) {
            for (Path entry : entries.skip(1).toList()) {
                Files.copy(entry, directory.resolve(entry.toString().substring(1)));
            }
        }
    }

    private static JsonNode convertToJson(Object response) throws IOException {
        return ApiJson.MAPPER.readTree(ApiJson.formatJson(response));
    }
}
