package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.mergeq.protocol.raft.RaftResponse;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.replication.ReplicatedLog;
import io.mergeq.replication.ReplicationException.Reason;
import io.mergeq.replication.ReplicationStatus.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

class RestartTest extends ClusterFixture {
    /** Long enough for several elections, if the gate allowed them. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(3);

    private String holderId;
    private String rolledBackId;
    private String laggingId;

    @Test
    void restartSavesSnapshotAfterLongReplay() throws IOException {
        String nodeId = startCluster(3).id();
        for (int batch = 0; batch < 10; batch++) {
            cluster.commitValues(100);
        }
        cluster.listOtherIds(nodeId).forEach(cluster::stopNode);
        cluster.stopNode(nodeId);

        cluster.startAllNodes();

        // A periodic snapshot is due after 30 s at the earliest.
        await().atMost(Duration.ofSeconds(25)).until(() -> cluster.getSnapshotIndex(nodeId) >= 1_000);
        cluster.assertConsistent();
    }

    @Test
    void reportsReadinessOnceAfterTheReplay() throws IOException {
        startCluster(3);
        cluster.commitValues(100);
        cluster.stopAllNodes();

        cluster.startAllNodes();

        for (String nodeId : cluster.nodeIds) {
            TestNode node = cluster.getNode(nodeId);
            assertThat(node.state().valueCountsAtReadiness)
                    .containsExactly(node.readValues().size());
        }
    }

    @Test
    void indexSkipsOneEntryForEachTerm() throws IOException {
        TestNode node = startCluster(1);
        cluster.commitValues(1);
        long firstIndex = node.state().lastEntry.index();
        int termCount = 2;
        for (int restart = 0; restart < termCount; restart++) {
            cluster.stopAllNodes();
            cluster.startAllNodes();
            node = cluster.waitForLeader();
        }

        cluster.commitValues(1);

        assertThat(node.state().lastEntry.index()).isEqualTo(firstIndex + termCount + 1);
    }

    @Test
    void rolledBackNodeWaitsForTheOnlyHolderOfCommittedEntries() throws IOException {
        commitThenRollBackFollower();
        cluster.stopNode(holderId);
        TestNode rolledBack = cluster.startNode(rolledBackId);
        cluster.startNode(laggingId);

        waitUntil(() -> rolledBack.log().getStatus().awaitedPeerIds().equals(List.of(holderId)));
        assertStaleMajorityServesNothing();
        cluster.startAllNodes();
        cluster.assertConsistent();
    }

    @Test
    void emptyNodeRefusesVotesWhileAVoterIsMissing() throws IOException {
        String candidateId = startCluster(3).id();
        String emptyId = cluster.listOtherIds(candidateId).get(0);
        cluster.commitValues(10);
        cluster.listOtherIds(candidateId).forEach(cluster::stopNode);
        cluster.eraseDisk(emptyId);
        ReplicatedLog<String> candidate = cluster.getNode(candidateId).log();
        waitUntil(() -> candidate.findLeaderId().isEmpty());

        ReplicatedLog<String> empty = cluster.startNode(emptyId).log();

        RequestVoteRequest vote = RequestVoteRequest.newBuilder()
                .setGroupId("group")
                .setServerId(candidateId + ":1")
                .setPeerId(emptyId + ":1")
                .setPreVote(false)
                .setTerm(100)
                .setLastLogTerm(99)
                .setLastLogIndex(1000)
                .build();
        RaftResponse response = RaftTransportGrpc.newBlockingStub(
                        cluster.getNode(candidateId).transport().getPeerChannel(emptyId))
                .withWaitForReady()
                .call(RaftMessages.encodeRequest(emptyId, vote).toBuilder()
                        .setSenderId(candidateId)
                        .setSenderIncarnation(1L << 62)
                        .build());
        assertThat(response.getIsError()).isTrue();
        assertThat(empty.getStatus().term()).isZero();
    }

    @Test
    void staleMajorityServesOnlyAfterCopyingTheCommittedEntries() throws IOException {
        commitThenRollBackFollower();
        for (String nodeId : List.of(rolledBackId, laggingId)) {
            cluster.setCallsPaused(holderId, nodeId, true);
            cluster.startNode(nodeId);
        }
        for (String nodeId : List.of(rolledBackId, laggingId)) {
            assertThat(cluster.getNode(nodeId).readValues())
                    .hasSizeGreaterThanOrEqualTo(200)
                    .isEqualTo(cluster.getNode(holderId).state().getValues());
        }
        cluster.setIsolated(holderId, false);
        cluster.assertConsistent();
    }

    @Test
    void emptyNodeCatchesUpFromSnapshotAndThenVotes() throws IOException {
        String leaderId = startCluster(3, 50).id();
        String followerId = cluster.listOtherIds(leaderId).get(0);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.stopNode(followerId);
        cluster.eraseDisk(followerId);
        cluster.startAllNodes();
        assertThat(cluster.getNode(followerId).state().loadedSnapshotCount).hasPositiveValue();

        cluster.stopNode(cluster.waitForLeader().id());
        cluster.assertConsistent();
    }

    @Test
    void restartsAfterSnapshotReplacedConflictingEntries() throws IOException {
        TestNode oldLeader = startCluster(3, 20);
        cluster.setIsolated(oldLeader.id(), true);
        IntStream.range(0, 200)
                .mapToObj(index -> oldLeader.proposeValue("uncommitted"))
                .toList()
                .forEach(result -> assertFails(result, Reason.OUTCOME_UNKNOWN, Reason.NOT_LEADER));
        cluster.stopNode(oldLeader.id());
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.setIsolated(oldLeader.id(), false);
        cluster.startAllNodes();

        cluster.stopAllNodes();
        cluster.startAllNodes();
        cluster.assertConsistent();
    }

    /** Leaves the holder as the only running node, and the only one with the last 100 acknowledged values. */
    private void commitThenRollBackFollower() throws IOException {
        holderId = startCluster(3).id();
        rolledBackId = cluster.listOtherIds(holderId).get(0);
        laggingId = cluster.listOtherIds(holderId).get(1);
        cluster.commitValues(100);
        cluster.stopNode(rolledBackId);
        Path backup = directory.resolve("backup");
        FileUtils.copyDirectory(cluster.getDirectory(rolledBackId).toFile(), backup.toFile());
        cluster.startAllNodes();

        cluster.stopNode(laggingId);
        cluster.commitValues(100);
        cluster.stopNode(rolledBackId);
        cluster.eraseDisk(rolledBackId);
        Files.move(backup, cluster.getDirectory(rolledBackId));
    }

    private void assertStaleMajorityServesNothing() {
        await().during(OBSERVATION_PERIOD)
                .atMost(OBSERVATION_PERIOD.multipliedBy(5))
                .untilAsserted(() -> {
                    for (String nodeId : List.of(rolledBackId, laggingId)) {
                        ReplicatedLog<String> log = cluster.getNode(nodeId).log();
                        assertThat(log.getStatus().role()).isEqualTo(Role.FOLLOWER);
                        assertThat(log.getStatus().ready()).isFalse();
                        assertFails(log.awaitReadBarrier(), Reason.UNAVAILABLE);
                    }
                });
    }
}
