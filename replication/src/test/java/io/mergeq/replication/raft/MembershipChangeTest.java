package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipException;
import io.mergeq.replication.ReplicationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

class MembershipChangeTest extends ClusterFixture {
    @Test
    void growsFromOneNodeAndShrinksToAnother() throws IOException {
        TestNode first = startCluster(1, 50);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        TestNode second = addNode(first, null);
        TestNode third = addNode(second, null);
        cluster.assertConsistent();

        for (TestNode removed : List.of(first, second)) {
            changeMembers(third, null, removed.id());
            waitUntil(() -> removed.state().fatalError != null);
            assertThat(removed.state().fatalError).hasMessageContaining("has been removed");
            cluster.stopNode(removed.id());
            cluster.assertConsistent();
        }

        cluster.stopNode(third.id());
        assertThat(cluster.startNode(third.id()).log().getMembership())
                .isEqualTo(Membership.ofVoters(List.of(third.id())));
        cluster.assertConsistent();
    }

    @Test
    void lastCoordinatorForgetsARemovedPeerThatHasStopped() throws IOException {
        TestNode node = startCluster(1);
        String learnerId = cluster.defineNode();
        changeMembers(node, learnerId, null);
        cluster.stopNode(node.id());
        TestNode restarted = cluster.startNode(node.id());

        changeMembers(restarted, null, learnerId);

        waitUntil(() -> restarted.transport().getPeerIds().isEmpty());
    }

    @Test
    void replacementOfADeadNodeRestoresFaultTolerance() throws IOException {
        String deadId = startCluster(3).id();
        cluster.commitValues(100);
        cluster.stopNode(deadId);
        TestNode leader = cluster.waitForLeader();

        addNode(leader, deadId);

        cluster.stopNode(leader.id());
        cluster.assertConsistent();
        assertThatThrownBy(() -> changeMembers(cluster.waitForLeader(), deadId, null))
                .hasMessageContaining("cannot be used again");
    }

    @Test
    void diskFromBeforeTheOtherMembersDoesNotLeadAlone() throws IOException {
        String firstId = startCluster(1).id();
        Path oldDisk = directory.resolve("old");
        cluster.commitValues(10);
        cluster.stopNode(firstId);
        FileUtils.copyDirectory(cluster.getDirectory(firstId).toFile(), oldDisk.toFile());
        addNode(addNode(cluster.startNode(firstId), null), null);
        cluster.commitValues(10);
        cluster.stopNode(firstId);
        cluster.eraseDisk(firstId);
        Files.move(oldDisk, cluster.getDirectory(firstId));

        assertThat(cluster.startNode(firstId).readValues()).hasSize(20);
        cluster.assertConsistent();
    }

    /** The promotion starts a replicator and then waits for it. This one has had its last response before that wait. */
    @Test
    void idleLeaderPromotesLearnerWhoseReplicatorCaughtUpEarly() throws IOException, IllegalAccessException {
        String learnerId =
                startCluster(3, TestCluster.NO_SNAPSHOTS, Duration.ofSeconds(1)).id();
        stopUntilDemoted(learnerId);
        assertThat(getLeaderNode().getReplicators().addReplicator(RaftSettings.createPeerId(learnerId)))
                .isTrue();

        cluster.startAllNodes();

        assertThat(cluster.waitForLeader().log().getMembership().voterIds()).contains(learnerId);
    }

    @Test
    void followerReportsTheLeadersRefusals() throws IOException {
        List<String> followerIds = startCluster(3).transport().getPeerIds();
        TestNode follower = cluster.getNode(followerIds.get(0));

        assertThatThrownBy(() -> changeMembers(follower, null, "unknown"))
                .isInstanceOf(MembershipException.class)
                .hasMessageContaining("is not among");
        assertThatThrownBy(() -> changeMembers(follower, "a:b", null)).hasMessageContaining("must match");
        assertThat(changeMembers(follower, "new", null)).isEqualTo(changeMembers(follower, "new", null));
        assertThatThrownBy(() -> changeMembers(follower, "newer", null))
                .hasMessageContaining("first start or remove [new]");
        assertThat(changeMembers(follower, null, "new")).isEqualTo(Membership.ofVoters(cluster.nodeIds));
    }

    private TestNode addNode(TestNode gateway, String replacedId) throws IOException {
        String nodeId = cluster.defineNode();
        assertThat(changeMembers(gateway, nodeId, replacedId).learnerIds()).containsExactly(nodeId);
        TestNode node = cluster.startNode(nodeId);
        cluster.waitUntilReady();
        return node;
    }

    private static Membership changeMembers(TestNode gateway, String addedId, String removedId) {
        return await().atMost(Duration.ofSeconds(60))
                .ignoreException(ReplicationException.class)
                .until(() -> gateway.members().changeMembers(addedId, removedId), Objects::nonNull);
    }
}
