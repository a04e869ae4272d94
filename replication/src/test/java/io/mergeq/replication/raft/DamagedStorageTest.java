package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.option.NodeOptions;
import io.mergeq.replication.Membership;
import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.TransportOptions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedStorageTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(strings = {"values", "manifest", "members", "__raft_snapshot_meta"})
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

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void nodeWhoseLogCannotBeOpenedStops() throws Exception {
        RaftSettings.setSystemProperties();
        Membership membership = Membership.ofVoters(List.of("node"));
        RaftNode node = new RaftNode("unopened", "node", new RestartGate(List.of()), membership);
        NodeOptions options = new NodeOptions();
        RaftSettings.configureNode(
                options,
                RaftLogOptions.createDefault(Files.createFile(directory.resolve("file"))),
                membership,
                new LogEndFile(directory),
                (stateDirectory, files) -> {},
                term -> true);
        assertThat(node.init(options)).isFalse();

        node.discardUnopenedLog();
        node.shutdown();
        node.join();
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
        assertThat(cluster.getSnapshotIndex(nodeId))
                .as("a snapshot would also hold the entries")
                .isZero();
        damageFile(nodeId, ".log");
        assertThat(cluster.startNode(nodeId).log().getStatus().lastLogIndex()).isLessThan(2000);
        cluster.startAllNodes();
        cluster.assertConsistent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"values", "__raft_snapshot_meta", "raft_meta", "CURRENT"})
    void nodeWithPeersQuarantinesDamagedStorageAndRecovers(String fileName) throws IOException {
        String nodeId = startCluster(3, 50).id();
        cluster.commitUntilSnapshot();
        cluster.stopNode(nodeId);
        damageFile(nodeId, fileName);
        cluster.startAllNodes();
        cluster.assertConsistent();
        assertThat(cluster.getDirectory(nodeId).resolve("quarantine"))
                .isDirectoryRecursivelyContaining("glob:**/" + fileName);
        assertThat(cluster.getDirectory(nodeId).resolve("recovering")).doesNotExist();
        cluster.stopNode(nodeId);
        assertThat(cluster.startNode(nodeId).log().getEpoch()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"snapshots", "log"})
    void recoversFromAnOlderCopyOfOneDirectory(String name) throws IOException {
        String nodeId = startCluster(3, 50).id();
        Path original = cluster.getDirectory(nodeId).resolve(name);
        cluster.commitUntilSnapshot();
        cluster.stopNode(nodeId);
        FileUtils.copyDirectory(original.toFile(), directory.resolve("copy").toFile());
        cluster.startAllNodes();
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.stopNode(nodeId);
        FileUtils.deleteDirectory(original.toFile());
        Files.move(directory.resolve("copy"), original);
        cluster.startAllNodes();
        cluster.assertConsistent();
    }

    @Test
    void damagedMajorityWaitsUntilTheLossIsAccepted() throws IOException {
        String leaderId = startCluster(3).id();
        List<String> damagedIds = cluster.listOtherIds(leaderId);
        cluster.commitValues(100);
        cluster.stopAllNodes();
        for (String nodeId : damagedIds) {
            damageFile(nodeId, "CURRENT");
        }
        for (String nodeId : cluster.nodeIds) {
            cluster.startNode(nodeId);
        }
        await().during(Duration.ofSeconds(2))
                .atMost(Duration.ofSeconds(60))
                .until(() -> cluster.getNode(damagedIds.get(0))
                        .log()
                        .getStatus()
                        .awaitedPeerIds()
                        .equals(List.of(damagedIds.get(1))));
        assertThat(cluster.nodeIds)
                .allMatch(nodeId -> cluster.getNode(nodeId).log().findLeaderId().isEmpty());

        for (String nodeId : damagedIds) {
            cluster.stopNode(nodeId);
            Files.delete(cluster.getDirectory(nodeId).resolve("recovering"));
        }
        cluster.startAllNodes();
        cluster.assertConsistent();
        assertThat(cluster.waitForLeader().log().getEpoch()).isPositive();
        assertThat(cluster.waitForLeader().log().findLossTimeMs(0))
                .as("the time that the intact node has supplied")
                .hasValueSatisfying(timeMs -> assertThat(timeMs).isLessThan(Long.MAX_VALUE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderWithDamagedSnapshotStopsInsteadOfItsFollower(boolean deletesFile) throws IOException {
        TestNode leader = startCluster(3, 50);
        String followerId = cluster.listOtherIds(leader.id()).get(0);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.stopNode(followerId);
        cluster.eraseDisk(followerId);
        Path file = damageFile(leader.id(), "values");
        if (deletesFile) {
            Files.delete(file);
        }

        TestNode follower = cluster.startNode(followerId);
        waitUntil(() -> leader.state().fatalError != null);
        assertThat(leader.state().fatalError).hasMessageContaining("damaged");
        cluster.stopNode(leader.id());
        cluster.startAllNodes();
        assertThat(follower.state().fatalError).isNull();
        cluster.assertConsistent();
    }

    @Test
    void peersCopyTheInitialSnapshotOfOneMember() throws IOException {
        TestNode node = startCluster(3);
        cluster.commitValues(100);
        assertThat(node.readValues()).isNotEmpty();
        cluster.stopAllNodes();
        for (String nodeId : cluster.nodeIds) {
            cluster.eraseDisk(nodeId);
        }
        InitialSnapshot.createStorage(
                cluster.getDirectory(node.id()),
                node.transport().getOptions(),
                node.state().captureSnapshot(),
                1);
        long startMs = System.currentTimeMillis();
        cluster.startAllNodes();
        cluster.assertConsistent();
        assertThat(cluster.waitForLeader().log().getEpoch())
                .as("the epoch of the first start")
                .isGreaterThanOrEqualTo(startMs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void initialDirectoryOnAReplacedDiskStartsNoEpoch(boolean recoversFirst) throws IOException {
        TestNode node = startCluster(3);
        cluster.stopAllNodes();
        for (String nodeId : cluster.nodeIds) {
            cluster.eraseDisk(nodeId);
        }
        File initial = directory.resolve("initial").toFile();
        File live = cluster.getDirectory(node.id()).toFile();
        InitialSnapshot.createStorage(
                initial.toPath(), node.transport().getOptions(), node.state().captureSnapshot(), 1);
        FileUtils.copyDirectory(initial, live);
        cluster.startAllNodes();
        cluster.commitValues(10);
        long epoch = cluster.waitForLeader().log().getEpoch();
        cluster.stopNode(node.id());
        cluster.eraseDisk(node.id());
        if (recoversFirst) {
            cluster.startAllNodes();
            cluster.stopNode(node.id());
        }

        FileUtils.copyDirectory(initial, live);

        cluster.startAllNodes();
        cluster.assertConsistent();
        assertThat(cluster.getNode(node.id()).log().getEpoch()).isEqualTo(epoch);
    }

    @Test
    void initialDirectoryCanBeCopiedAgainButNotOverAnotherState() throws IOException {
        TestNode node = startCluster(1, 10);
        cluster.commitValues(10);
        assertThat(node.readValues()).isNotEmpty();
        cluster.stopAllNodes();
        File initial = directory.resolve("initial").toFile();
        File live = cluster.getDirectory(node.id()).toFile();
        // Each restore chooses a new id.
        cluster.clusterId += "-restored";
        InitialSnapshot.createStorage(
                initial.toPath(),
                cluster.createTransportOptions(node.id()),
                node.state().captureSnapshot(),
                1);
        FileUtils.copyDirectory(initial, live);
        assertThatThrownBy(() -> cluster.startNode(node.id())).hasMessageContaining("copied over the earlier state");
        cluster.eraseDisk(node.id());
        FileUtils.copyDirectory(initial, live);
        cluster.startAllNodes();
        cluster.commitUntilSnapshot();
        long epoch = cluster.waitForLeader().log().getEpoch();
        cluster.stopAllNodes();

        FileUtils.copyDirectory(initial, live);

        cluster.startAllNodes();
        cluster.assertConsistent();
        assertThat(cluster.waitForLeader().log().getEpoch()).isEqualTo(epoch);
    }

    @Test
    void damagedIdentityIsRepairedFromItsCopy() throws IOException {
        TestNode node = startCluster(1);
        cluster.stopAllNodes();
        Path identity = cluster.getDirectory(node.id()).resolve("identity");
        String expected = Files.readString(identity);
        Files.writeString(identity, "damaged");

        StorageIdentity.claimDirectory(identity.getParent(), node.transport().getOptions());

        assertThat(identity).hasContent(expected);
    }

    @Test
    void majorityWithTruncatedLogsWaits() throws IOException {
        assertMajorityWaits(nodeId -> damageFile(nodeId, ".log"));
    }

    @Test
    void majorityWithErasedDisksWaits() throws IOException {
        assertMajorityWaits(nodeId -> cluster.eraseDisk(nodeId));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void clusterThatRequiresStateDoesNotStartEmpty(int nodeCount) throws IOException {
        startCluster(nodeCount);
        cluster.stopAllNodes();
        cluster.requiresState = true;
        for (String nodeId : cluster.nodeIds) {
            cluster.eraseDisk(nodeId);
        }

        if (nodeCount == 1) {
            assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("mergeq restore");
        } else {
            assertNoLeaderAfterStart();
        }
    }

    @Test
    void snapshotWithDamagedContentStopsTheNodeAndIsNotAdopted() throws IOException {
        TestNode node = startCluster(1, 50);
        node.state().verificationError = "block checksum mismatch";

        cluster.proposeValues(50, () -> {});

        waitUntil(() -> node.state().fatalError != null);
        assertThat(cluster.getSnapshotIndex(node.id())).isZero();
        cluster.stopAllNodes();
        cluster.startAllNodes();
        cluster.assertConsistent();
    }

    @Test
    void nodeThatCannotStoreAnIncarnationStops() throws IOException {
        String leaderId = startCluster(3).id();
        List<String> followerIds = cluster.listOtherIds(leaderId);
        TestNode fullNode = cluster.getNode(followerIds.get(0));
        Files.createDirectory(cluster.getDirectory(fullNode.id()).resolve("incarnations.tmp"));

        cluster.stopNode(followerIds.get(1));
        cluster.startNode(followerIds.get(1));

        waitUntil(() -> fullNode.state().fatalError != null);
        assertThat(fullNode.state().fatalError).hasMessageContaining("cannot write");
    }

    @Test
    void refusesDirectoryOfAnotherCluster() throws IOException {
        TransportOptions options = startCluster(1).transport().getOptions();
        cluster.stopAllNodes();
        TransportOptions otherOptions = new TransportOptions(
                "other",
                options.nodeId(),
                options.listenAddress(),
                options.members(),
                null,
                "a",
                "a"::equals,
                "b"::equals,
                null);
        assertThatThrownBy(() -> TestNode.start(
                        otherOptions, RaftLogOptions.createDefault(cluster.getDirectory(options.nodeId()))))
                .hasMessageContainingAll("cluster=" + cluster.clusterId, "cluster=other");
    }

    @Test
    void snapshotsThatFailAtTheLimitOfOpenFilesDoNotStopTheNode() throws IOException {
        TestNode node = startCluster(1, 10);
        node.state().verificationError = "Too many open files";

        waitUntil(() -> {
            cluster.commitValues(10);
            return node.state().failedVerificationCount.get() > 3;
        });

        assertThat(node.state().fatalError).isNull();
    }

    /** Applies {@code fault} to the only two nodes that hold some acknowledged values. */
    private void assertMajorityWaits(IOConsumer<String> fault) throws IOException {
        String leaderId =
                startCluster(3, TestCluster.NO_SNAPSHOTS, Duration.ofHours(1)).id();
        List<String> followerIds = cluster.listOtherIds(leaderId);
        cluster.commitValues(1);
        cluster.assertConsistent();
        cluster.stopNode(followerIds.get(0));
        cluster.commitValues(100);
        cluster.stopAllNodes();
        fault.accept(leaderId);
        fault.accept(followerIds.get(1));

        assertNoLeaderAfterStart();
        assertThat(cluster.getDirectory(leaderId).resolve("recovering")).exists();
    }

    private void assertNoLeaderAfterStart() throws IOException {
        for (String nodeId : cluster.nodeIds) {
            cluster.startNode(nodeId);
        }
        waitUntil(() -> cluster.nodeIds.stream()
                .allMatch(nodeId -> Files.exists(cluster.getDirectory(nodeId).resolve("claimed"))));
        await().during(Duration.ofSeconds(3))
                .atMost(Duration.ofSeconds(60))
                .until(() -> cluster.nodeIds.stream()
                        .allMatch(nodeId ->
                                cluster.getNode(nodeId).log().findLeaderId().isEmpty()));
    }

    /** Inverts one byte, a quarter of the way into the node's largest file whose name ends with {@code suffix}. */
    private Path damageFile(String nodeId, String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.getDirectory(nodeId))) {
            Path file = paths.filter(path -> path.toString().endsWith(suffix))
                    .max(Comparator.comparingLong(path -> path.toFile().length()))
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 4] ^= (byte) 0xff;
            return Files.write(file, bytes);
        }
    }
}
