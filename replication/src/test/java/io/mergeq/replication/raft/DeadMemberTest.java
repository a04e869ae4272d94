package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipService;
import io.mergeq.replication.RecoveryPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeadMemberTest extends ClusterFixture {
    private static final Duration DEMOTION_TIMEOUT = Duration.ofSeconds(1);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void nodesRestartOnOldAndEmptyDisksBesideADeadOne(int nodeCount) throws IOException {
        String deadId = startCluster(nodeCount, 50, DEMOTION_TIMEOUT).id();
        List<String> liveIds = cluster.listOtherIds(deadId);
        Path oldDisk = directory.resolve("old");
        cluster.commitValues(10);
        cluster.stopNode(liveIds.get(0));
        FileUtils.copyDirectory(cluster.getDirectory(liveIds.get(0)).toFile(), oldDisk.toFile());
        cluster.startAllNodes();
        stopUntilDemoted(deadId);

        for (String nodeId : liveIds.subList(0, 2)) {
            cluster.commitUntilSnapshot();
            cluster.commitValues(10);
            cluster.stopNode(nodeId);
            cluster.eraseDisk(nodeId);
            if (Files.exists(oldDisk)) {
                Files.move(oldDisk, cluster.getDirectory(nodeId));
            }
            cluster.startNode(nodeId);
            cluster.waitUntilReady();
            cluster.assertConsistent();
        }
        cluster.startAllNodes();
        cluster.stopNode(liveIds.get(0));
        cluster.assertConsistent();
    }

    @Test
    void emptyVoterCopiesSnapshotAndEntriesWithoutALeader() throws IOException {
        String deadId = startCluster(3, 50, DEMOTION_TIMEOUT).id();
        List<String> liveIds = cluster.listOtherIds(deadId);
        stopUntilDemoted(deadId);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.commitValues(10);
        cluster.stopAllNodes();
        cluster.eraseDisk(liveIds.get(0));

        TestNode emptyNode = cluster.startNode(liveIds.get(0));
        cluster.startNode(liveIds.get(1));

        cluster.assertConsistent();
        assertThat(emptyNode.state().loadedSnapshotCount).hasPositiveValue();
    }

    @Test
    void emptyVoterAndDemotedNodeWaitForTheOtherVoter() throws IOException {
        String demotedId = startCluster(3, 50, DEMOTION_TIMEOUT).id();
        List<String> voterIds = cluster.listOtherIds(demotedId);
        stopUntilDemoted(demotedId);
        cluster.commitValues(10);
        cluster.stopAllNodes();
        cluster.eraseDisk(voterIds.get(0));

        List<TestNode> staleNodes = List.of(cluster.startNode(voterIds.get(0)), cluster.startNode(demotedId));

        await().during(Duration.ofSeconds(2))
                .atMost(Duration.ofSeconds(60))
                .until(() -> staleNodes.stream()
                        .allMatch(
                                node -> node.log().getStatus().awaitedPeerIds().equals(List.of(voterIds.get(1)))));
        cluster.startAllNodes();
        cluster.assertConsistent();
    }

    @Test
    void nobodyIsDemotedUntilEveryMemberIsUpgraded() throws IOException {
        String deadId = startCluster(3, 50, DEMOTION_TIMEOUT).id();
        cluster.nodeIds.forEach(nodeId -> cluster.getNode(nodeId).state().hasOldMember = true);
        cluster.stopNode(deadId);
        TestNode leader = cluster.waitForLeader();

        await().during(DEMOTION_TIMEOUT.multipliedBy(3))
                .until(() -> leader.log().getMembership().isFullVoter(deadId));
        assertThatThrownBy(() -> cluster.waitForLeader().members().changeMembers(null, deadId))
                .hasMessageContaining("upgraded");
    }

    @Test
    void voterIsNotRemovedBesideADemotedMember() throws IOException {
        String demotedId = startCluster(3, 50, DEMOTION_TIMEOUT).id();
        stopUntilDemoted(demotedId);
        TestNode leader = cluster.waitForLeader();
        String followerId = cluster.listOtherIds(demotedId).stream()
                .filter(id -> !id.equals(leader.id()))
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(() -> leader.members().changeMembers(null, followerId))
                .hasMessageContaining("first start or remove [" + demotedId + "]");

        cluster.commitValues(100);
        cluster.stopNode(leader.id());
        cluster.eraseDisk(leader.id());
        cluster.startAllNodes();
        cluster.assertConsistent();
    }

    @Test
    void recoversFromAPowerCutAfterWhichOneNodeIsLost() throws IOException {
        String lostId = startCluster(3).id();
        List<String> survivorIds = cluster.listOtherIds(lostId);
        cluster.commitValues(100);
        cluster.stopAllNodes();
        MembershipService members = cluster.startNode(survivorIds.get(0)).members();
        assertThatThrownBy(() -> members.recoverCluster(Set.of(lostId), true))
                .hasMessageContaining(survivorIds.get(1) + "] do not answer");
        cluster.startNode(survivorIds.get(1));

        assertThat(recoverCluster(members, Set.of(lostId), false).majorityLost())
                .isFalse();
        assertThatThrownBy(() -> members.recoverCluster(Set.of(lostId, survivorIds.get(1)), true))
                .hasMessageContaining("are running");
        assertThat(cluster.getNode(survivorIds.get(0)).log().getStatus().awaitedPeerIds())
                .contains(lostId);
        assertThat(cluster.getNode(survivorIds.get(0)).log().getEpoch()).isZero();
        recoverCluster(members, Set.of(lostId), true);
        cluster.waitUntilReady();
        long epoch = cluster.waitForLeader().log().getEpoch();
        assertThat(epoch).isPositive();
        recoverCluster(members, Set.of(lostId), true);
        assertThat(cluster.getNode(survivorIds.get(0)).log().getEpoch())
                .as("after a repeated command")
                .isEqualTo(epoch);

        cluster.assertConsistent();
        waitUntil(() -> members.getMembership().equals(Membership.ofVoters(survivorIds)));
        TestNode returned = cluster.startNode(lostId);
        waitUntil(() -> returned.state().fatalError != null);
        assertThat(returned.state().fatalError).hasMessageContaining("removed");
    }

    @Test
    void recoversFromTheLossOfOneOfTwoVoters() throws IOException {
        String demotedId = startCluster(3, 50, DEMOTION_TIMEOUT).id();
        String lostId = cluster.listOtherIds(demotedId).get(0);
        stopUntilDemoted(demotedId);
        cluster.commitValues(20);
        cluster.stopNode(lostId);

        assertThat(recoverCluster(cluster.startNode(demotedId).members(), Set.of(lostId), true)
                        .majorityLost())
                .isFalse();

        cluster.waitUntilReady();
        cluster.assertConsistent();
    }

    @Test
    void recoveryOfAMinorityReportsThePossibleLoss() throws IOException {
        TestNode survivor = startCluster(3);
        cluster.commitValues(10);
        List<String> values = survivor.readValues();
        cluster.listOtherIds(survivor.id()).forEach(cluster::stopNode);

        RecoveryPlan plan = recoverCluster(survivor.members(), Set.copyOf(cluster.listOtherIds(survivor.id())), true);

        assertThat(plan.majorityLost()).isTrue();
        assertThat(plan.lastEntryTimeMs())
                .contains(survivor.state().decodeEntryTimeMs(ByteString.copyFromUtf8(Iterables.getLast(values))));
        cluster.assertConsistent();
        cluster.stopNode(survivor.id());
        assertThat(cluster.startNode(survivor.id()).log().getEpoch()).isPositive();
        cluster.assertConsistent();
        assertThat(recoverCluster(
                        cluster.getNode(survivor.id()).members(),
                        Set.copyOf(cluster.listOtherIds(survivor.id())),
                        true))
                .as("a repeated recovery")
                .isEqualTo(plan);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryCountsASurvivorThatHasLostItsDisk(boolean isErased) throws IOException {
        startCluster(3, TestCluster.NO_SNAPSHOTS, Duration.ofHours(1));
        cluster.commitValues(10);
        cluster.assertConsistent();
        cluster.stopAllNodes();
        if (isErased) {
            cluster.eraseDisk("node-1");
        } else {
            Files.writeString(cluster.getDirectory("node-1").resolve(RaftFiles.VOTE_FILE), "damaged");
        }
        MembershipService empty = cluster.startNode("node-1").members();
        MembershipService intact = cluster.startNode("node-2").members();

        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() -> assertThatThrownBy(() -> empty.recoverCluster(Set.of("node-0"), true))
                        .hasMessageContaining("send the request to node-2"));
        assertThat(recoverCluster(intact, Set.of("node-0"), true).majorityLost())
                .isTrue();

        cluster.waitUntilReady();
        cluster.assertConsistent();
        assertThat(cluster.waitForLeader().log().findLossTimeMs(0)).isPresent();
    }

    @Test
    void recoveryWithoutAnyLogReportsTheLoss() throws IOException {
        startCluster(1);
        cluster.commitValues(10);
        cluster.stopAllNodes();

        RecoveryPlan plan =
                recoverCluster(cluster.startNode(cluster.defineNode()).members(), Set.of("node-0"), false);

        assertThat(plan.majorityLost()).isTrue();
    }

    @Test
    void recoveryNeedsAKnownPeerThatNoRemainingLogNames() throws IOException {
        startCluster(3);
        cluster.stopAllNodes();
        String addedId = cluster.defineNode();
        MembershipService members = cluster.startNode("node-0").members();

        assertThatThrownBy(() -> members.recoverCluster(Set.of("node-1", "node-2"), true))
                .hasMessageContaining(addedId + "] do not answer");
        assertThat(members.recoverCluster(Set.of("node-1", "node-2", addedId), false)
                        .majorityLost())
                .isTrue();
    }

    @Test
    void recoveryReportsTheTimeOfAnEntryThatOnlyASnapshotHolds() throws Exception {
        TestNode survivor = startCluster(3);
        survivor.proposeValue("committed").join();
        RaftNode node = getLeaderNode();
        TestCluster.waitUntil(() -> {
            node.snapshot(null);
            return node.readLog(log -> log.getFirstLogIndex() > log.getLastLogIndex());
        });
        cluster.stopAllNodes();

        RecoveryPlan plan = recoverCluster(
                cluster.startNode(survivor.id()).members(), Set.copyOf(cluster.listOtherIds(survivor.id())), false);

        assertThat(plan.lastEntryTimeMs()).contains(survivor.state().getAppliedTimeMs());
    }

    /** Equal values have equal times. */
    @ParameterizedTest
    @CsvSource({"uncommitted, 0", "committed, -1"})
    void recoveryReportsNoTimeOfAnUncommittedEntry(String uncommittedValue, long expectedOffsetMs) throws IOException {
        TestNode survivor = startCluster(3);
        survivor.proposeValue("committed").join();
        cluster.setIsolated(survivor.id(), true);
        assertThat(TestCluster.awaitSuccess(survivor.proposeValue(uncommittedValue)))
                .isFalse();

        RecoveryPlan plan = recoverCluster(survivor.members(), Set.copyOf(cluster.listOtherIds(survivor.id())), false);

        assertThat(plan.lastEntryTimeMs())
                .contains(survivor.state().decodeEntryTimeMs(ByteString.copyFromUtf8("committed")) + expectedOffsetMs);
    }

    /** Repeats the call while the survivors connect and the leader steps down. */
    private static RecoveryPlan recoverCluster(MembershipService members, Set<String> lostIds, boolean confirmed) {
        return await().atMost(Duration.ofSeconds(60))
                .ignoreExceptions()
                .until(() -> members.recoverCluster(lostIds, confirmed), Objects::nonNull);
    }
}
