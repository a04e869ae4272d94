package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ChangeState;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.Timings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages each stored file of a single coordinator in turn. It must then serve everything that it had acknowledged, or stop. */
class StoredFileDamageTest {
    private static final long SEED = 32;
    private static final int CHANGES_PER_PHASE = 5;

    private final ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 1);
    private final QueueClient client = new QueueClient(cluster.createClientConfig(), Duration.ofSeconds(60));
    private final List<String> changeIds = new ArrayList<>();
    private final Random random = new Random(SEED);

    @TempDir
    Path directory;

    private enum Fault {
        FLIP_BIT,
        TRUNCATE,
        DELETE
    }

    @Test
    void damageOfAStoppedCoordinatorIsRepairedOrRefused() throws IOException {
        Path original = directory.resolve("original");
        try (CoordinatorNode unused = startNode(original, Duration.ofMillis(200))) {
            addCancelledChanges();
            await().atMost(Duration.ofSeconds(60))
                    .ignoreExceptions()
                    .until(() -> listFiles(original).stream()
                            .anyMatch(file -> file.toString().matches("raft/snapshots/snapshot_.*sst")));
        }
        // The restart moves the log into a table, and these changes are in the write-ahead file alone.
        try (CoordinatorNode unused = startNode(original, Duration.ofHours(1))) {
            addCancelledChanges();
        }

        Map<String, Path> filesByKind = new TreeMap<>();
        listFiles(original).stream()
                .filter(file -> original.resolve(file).toFile().length() > 0
                        && !file.toString().matches("history/.*|.*\\.so|.*/LOG.*"))
                .forEach(file -> filesByKind.put(file.toString().replaceAll("\\d+", "N"), file));
        assertThat(filesByKind)
                .containsKeys("raft/log/N.log", "raft/log/N.sst", "raft/snapshots/snapshot_N/state/N.sst");
        for (Path file : filesByKind.values()) {
            for (Fault fault : Fault.values()) {
                Path copy = directory.resolve("copy");
                for (Path stored : listFiles(original)) {
                    if (!stored.toString().endsWith(".so")) {
                        Files.createDirectories(copy.resolve(stored).getParent());
                        Files.copy(original.resolve(stored), copy.resolve(stored));
                    }
                }
                applyFault(copy.resolve(file), fault);
                assertServesEverythingOrStops(copy, fault + " of " + file);
                MoreFiles.deleteRecursively(copy, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        MoreFiles.deleteRecursively(original.resolve("raft"), RecursiveDeleteOption.ALLOW_INSECURE);
        assertThatThrownBy(() -> startNode(original, Duration.ofHours(1))).hasMessageContaining("mergeq restore");
    }

    @Test
    void damageOfTheLiveHistoryStopsTheCoordinatorAndIsRepairedByItsRestart() throws IOException {
        try (CoordinatorNode node = startNode(directory, Duration.ofMillis(200))) {
            addCancelledChanges();
            await().atMost(Duration.ofSeconds(60))
                    .ignoreExceptions()
                    .until(() -> listFiles(directory).stream()
                            .anyMatch(file -> file.toString().matches("raft/snapshots/snapshot_.*sst")));
            // A copy stands for a table that a compaction has written since the snapshot.
            for (Path table : MoreFiles.listFiles(directory.resolve("history/database"))) {
                if (table.toString().endsWith(".sst")) {
                    byte[] content = Files.readAllBytes(table);
                    content[0] ^= 1;
                    Files.move(Files.write(directory.resolve("table"), content), table, StandardCopyOption.ATOMIC_MOVE);
                }
            }
            await().atMost(Duration.ofSeconds(60)).ignoreExceptions().until(() -> {
                if (!node.getTermination().isDone()) {
                    new QueueClient(cluster.createClientConfig(), Duration.ZERO)
                            .getControls()
                            .resumeLanding();
                }
                return node.getTermination().isCompletedExceptionally();
            });
        }

        try (CoordinatorNode unused = startNode(directory, Duration.ofHours(1))) {
            assertThat(changeIds).allMatch(id -> client.getChange(id).state() == ChangeState.CANCELLED);
        }
    }

    private void assertServesEverythingOrStops(Path dataDirectory, String description) {
        CoordinatorNode node;
        try {
            node = startNode(dataDirectory, Duration.ofHours(1));
        } catch (IOException refusal) {
            assertThat(refusal).as(description).hasMessageContaining(dataDirectory.toString());
            return;
        }
        try (node) {
            assertThat(changeIds)
                    .as(description)
                    .allSatisfy(id -> assertThat(client.getChange(id).state()).isEqualTo(ChangeState.CANCELLED));
        }
    }

    private void applyFault(Path file, Fault fault) throws IOException {
        byte[] content = Files.readAllBytes(file);
        int offset = random.nextInt(content.length);
        content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        switch (fault) {
            case FLIP_BIT -> Files.write(file, content);
            case TRUNCATE -> Files.write(file, Arrays.copyOf(content, offset));
            case DELETE -> Files.delete(file);
        }
    }

    private void addCancelledChanges() {
        for (int count = 0; count < CHANGES_PER_PHASE; count++) {
            String id = "change-" + changeIds.size();
            client.submitChange(ApiJson.MAPPER.convertValue(
                    Map.of("id", id, "targets", List.of("a"), "simulation", Map.of("duration_s", 1)),
                    SubmitRequest.class));
            client.cancelChange(id);
            changeIds.add(id);
        }
    }

    private CoordinatorNode startNode(Path dataDirectory, Duration snapshotInterval) throws IOException {
        Timings timings = Timings.DEFAULT;
        return CoordinatorNode.start(cluster.createCoordinatorConfig(0, dataDirectory)
                .withTimings(new Timings(
                        Duration.ofMillis(100),
                        timings.leaseDuration(),
                        timings.leaseMargin(),
                        timings.suspicionTimeout(),
                        snapshotInterval)));
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile)
                    .map(root::relativize)
                    .sorted()
                    .toList();
        }
    }
}
