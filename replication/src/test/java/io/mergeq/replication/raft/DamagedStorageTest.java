package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedStorageTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(strings = {"values", "manifest", "__raft_snapshot_meta"})
    void refusesDamagedSnapshot(String fileName) throws IOException {
        String nodeId = startCluster(1, 50).id();
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.stopAllNodes();
        damageFile(nodeId, fileName);
        assertThatThrownBy(() -> cluster.startNode(nodeId))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("damaged");
    }

    @ParameterizedTest
    @ValueSource(strings = {".log", ".sst"})
    void singleNodeRefusesDamagedLog(String suffix) throws IOException {
        String nodeId = startCluster(1).id();
        cluster.commitValues(2000);
        // A restart moves the write-ahead log's entries into a table file.
        cluster.stopAllNodes();
        cluster.startAllNodes();
        cluster.commitValues(2000);
        cluster.stopAllNodes();
        damageFile(nodeId, suffix);
        assertThatThrownBy(() -> cluster.startNode(nodeId))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("damaged");
    }

    @Test
    void peersResendEntriesLostFromDamagedWriteAheadLog() throws IOException {
        String nodeId = startCluster(3).id();
        cluster.commitValues(2000);
        cluster.stopAllNodes();
        damageFile(nodeId, ".log");
        assertThat(cluster.startNode(nodeId).log().getStatus().lastLogIndex()).isLessThan(2000);
        cluster.startAllNodes();
        cluster.assertConsistent();
    }

    @Test
    void refusesDirectoryOfAnotherCluster() throws IOException {
        TransportOptions options = startCluster(1).transport().getOptions();
        cluster.stopAllNodes();
        TransportOptions otherOptions = new TransportOptions(
                "other", options.nodeId(), options.listenAddress(), options.members(), "a", "b"::equals, null);
        assertThatThrownBy(() -> TestNode.start(
                        otherOptions, RaftLogOptions.createDefault(cluster.getDirectory(options.nodeId()))))
                .hasMessageContainingAll("cluster=" + cluster.clusterId, "cluster=other");
    }

    /** Inverts one byte, a quarter of the way into the node's largest file whose name ends with {@code suffix}. */
    private void damageFile(String nodeId, String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.getDirectory(nodeId))) {
            Path file = paths.filter(path -> path.toString().endsWith(suffix))
                    .max(Comparator.comparingLong(path -> path.toFile().length()))
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 4] ^= (byte) 0xff;
            Files.write(file, bytes);
        }
    }
}
