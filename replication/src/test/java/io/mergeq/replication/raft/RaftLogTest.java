package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.replication.ReplicatedLog;
import io.mergeq.replication.ReplicationException.Reason;
import io.mergeq.replication.ReplicationStatus.Role;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftLogTest extends ClusterFixture {
    @Test
    void leadershipConfirmationWaitsForEntriesThatAFollowerHasApplied() throws IOException {
        TestNode leader = startCluster(3);
        TestNode follower = cluster.getNode(cluster.listOtherIds(leader.id()).get(0));
        CompletableFuture<Void> applyPermission = new CompletableFuture<>();
        leader.state().applyHook = applyPermission::join;
        try {
            var unused = leader.proposeValue("value");
            waitUntil(() -> follower.state().getValues().contains("value"));

            assertFails(leader.log().confirmLeadership(leader.state().leaderTerm), Reason.UNAVAILABLE);
        } finally {
            applyPermission.complete(null);
        }
        cluster.assertConsistent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void keepsEntriesAcrossWholeClusterRestart(int nodeCount) throws IOException {
        startCluster(nodeCount, 100);
        cluster.commitUntilSnapshot();
        cluster.commitValues(20);
        cluster.stopAllNodes();
        cluster.startAllNodes();
        cluster.assertConsistent();
        assertThat(cluster.waitForLeader().state().loadedSnapshotCount).hasValue(1);
    }

    @Test
    void checksRoleTermAndSizeOfProposals() throws IOException {
        TestNode leader = startCluster(3);
        TestNode follower = cluster.getNode(cluster.listOtherIds(leader.id()).get(0));
        long term = leader.state().leaderTerm;
        assertFails(follower.log().propose(term, new byte[1], ""), Reason.NOT_LEADER);
        assertFails(follower.log().confirmLeadership(term), Reason.NOT_LEADER);
        assertFails(leader.log().propose(term - 1, new byte[1], ""), Reason.NOT_LEADER);
        assertFails(leader.log().confirmLeadership(term - 1), Reason.NOT_LEADER);
        assertFails(
                leader.log().propose(term, new byte[ReplicatedLog.MAX_ENTRY_BYTES + 1], ""), Reason.ENTRY_TOO_LARGE);

        List<String> values = List.of("", "x".repeat(5 << 20));
        values.forEach(value -> leader.proposeValue(value).join());
        assertThat(leader.state().contexts).isEqualTo(values);
        assertThat(follower.readValues()).isEqualTo(values);
        assertThat(follower.state().contexts).isEmpty();
    }

    @Test
    void isolatedLeaderIsReplacedAndConfirmsNothing() throws IOException {
        TestNode oldLeader = startCluster(3);
        long term = oldLeader.state().leaderTerm;
        cluster.commitValues(10);
        cluster.setIsolated(oldLeader.id(), true);
        CompletableFuture<Long> proposal = oldLeader.proposeValue("uncommitted");
        assertFails(oldLeader.log().confirmLeadership(term), Reason.UNAVAILABLE, Reason.NOT_LEADER);
        cluster.commitValues(10);
        assertFails(oldLeader.log().awaitReadBarrier(), Reason.UNAVAILABLE);
        assertFails(proposal, Reason.OUTCOME_UNKNOWN);
        waitUntil(() -> oldLeader.state().leaderTerm == 0);

        cluster.setIsolated(oldLeader.id(), false);
        cluster.assertConsistent();
        assertThat(oldLeader.readValues()).doesNotContain("uncommitted");
    }

    /** SOFAJRaft 1.4.1's own request processor stalls when a connection closes with responses pending. */
    @Test
    void pipelinedReplicationResumesAfterReconnects() throws IOException {
        startCluster(3);
        for (int round = 0; round < 15; round++) {
            cluster.proposeValues(500, cluster::resetConnections);
        }
        cluster.assertConsistent();
    }

    /** SOFAJRaft 1.4.1 keeps the node's lock for ever if stepping down throws on a vote timeout. */
    @Test
    void voteTimeoutReleasesLockWhenSteppingDownThrows() throws Exception {
        String leaderId = startCluster(3).id();
        TestNode candidate = cluster.getNode(cluster.listOtherIds(leaderId).get(0));
        cluster.setIsolated(candidate.id(), true);
        Object node = FieldUtils.readField(candidate.log(), "node", true);
        Object snapshotExecutor = FieldUtils.readField(node, "snapshotExecutor", true);
        long term = candidate.log().getStatus().term();
        // Stepping down requires that the node's term is at least this one.
        FieldUtils.writeField(snapshotExecutor, "term", Long.MAX_VALUE, true);
        MethodUtils.invokeMethod(node, true, "tryElectSelf");
        waitUntil(() -> candidate.log().getStatus().role() == Role.FOLLOWER);
        assertThat(candidate.log().getStatus().term()).isGreaterThan(term);

        FieldUtils.writeField(snapshotExecutor, "term", term, true);
        cluster.setIsolated(candidate.id(), false);
        cluster.assertConsistent();
    }

    @Test
    void servesReadsWhenARoundTripExceedsHalfTheElectionTimeout() throws IOException {
        startCluster(3);

        cluster.setOneWayDelayMs(160);

        cluster.assertConsistent();
    }

    @Test
    void stateMachineExceptionStopsTheNode() throws IOException {
        TestNode node = startCluster(1);
        assertFails(node.proposeValue(ListStateMachine.FAILING_VALUE), Reason.OUTCOME_UNKNOWN);
        waitUntil(() -> node.log().getStatus().role() == Role.STOPPED);
        assertThat(node.state().fatalError).hasMessage(ListStateMachine.FAILING_VALUE);
        assertFails(node.log().awaitReadBarrier(), Reason.UNAVAILABLE);
    }

    @Test
    void closedLogRefusesCalls() throws IOException {
        TestNode node = startCluster(1);
        cluster.stopAllNodes();
        assertFails(node.proposeValue("late"), Reason.NOT_LEADER);
        assertFails(node.log().awaitReadBarrier(), Reason.UNAVAILABLE);
        assertThat(node.log().getStatus().role()).isEqualTo(Role.STOPPED);
    }

    @Test
    void largeEntryCommitsOnASlowLinkWithoutAnElection() throws IOException {
        TestNode leader = startCluster(3);
        long term = leader.log().getStatus().term();
        cluster.limitBandwidth(leader.id(), 4_000);

        assertThat(TestCluster.awaitSuccess(leader.proposeValue("x".repeat(12 << 20))))
                .isTrue();

        assertThat(leader.log().getStatus().term()).isEqualTo(term);
    }
}
