package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.ReplicationException.Reason;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReplacementTest extends ClusterFixture {
    @Test
    void leaderDoesNotCountTheReplacedFollower() throws IOException {
        TestNode leader = startCluster(3);
        String replacedId = cluster.listOtherIds(leader.id()).get(0);
        String otherId = cluster.listOtherIds(leader.id()).get(1);
        cluster.commitValues(100);
        cluster.setCallsPaused(leader.id(), replacedId, true);
        try (TestNode replaced = cluster.detachNode(replacedId, leader.id())) {
            TestNode replacement = cluster.startNode(replacedId);
            waitUntil(() -> replacement.log().getStatus().awaitedPeerIds().isEmpty());

            cluster.setCallsPaused(leader.id(), replacedId, false);
            cluster.setCallsPaused(leader.id(), otherId, true);
            assertFails(leader.proposeValue("only on the replaced node"), Reason.OUTCOME_UNKNOWN, Reason.NOT_LEADER);

            cluster.resumeDetachedNodes();
            assertStopsAsReplaced(replaced);
        }
        cluster.correctStaleAddresses();
        cluster.setIsolated(leader.id(), false);
        cluster.assertConsistent();
    }

    @Test
    void replacedLeaderStopsWhenItReconnects() throws IOException {
        String replacedId = startCluster(3).id();
        cluster.commitValues(100);
        try (TestNode replaced = cluster.detachNode(replacedId, replacedId)) {
            cluster.startAllNodes();
            cluster.commitValues(100);
            cluster.resumeDetachedNodes();
            assertStopsAsReplaced(replaced);
        }
        cluster.stopNode(cluster.listOtherIds(replacedId).get(0));
        cluster.assertConsistent();
    }

    @Test
    void secondProcessDoesNotDisplaceOneThatIsInUse() throws IOException {
        String leaderId = startCluster(3).id();
        TestNode follower = cluster.getNode(cluster.listOtherIds(leaderId).get(0));
        try (TestNode duplicate = TestNode.start(
                follower.transport().getOptions(), RaftLogOptions.createDefault(directory.resolve("duplicate")))) {
            await().during(Duration.ofSeconds(1))
                    .until(() -> !duplicate.log().getStatus().awaitedPeerIds().isEmpty());
        }
        assertThat(follower.state().fatalError).isNull();
        cluster.assertConsistent();
    }

    private static void assertStopsAsReplaced(TestNode node) {
        waitUntil(() -> node.state().fatalError != null);
        assertThat(node.state().fatalError).hasMessageContaining("has been replaced");
        assertFails(node.log().awaitReadBarrier(), Reason.UNAVAILABLE);
    }
}
