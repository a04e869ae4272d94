package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.replication.Membership;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One link of three nodes fails, and then one of its ends dies. The other two must continue. */
class LinkFaultTest extends ClusterFixture {

    private static final Duration DEMOTION_TIMEOUT = Duration.ofSeconds(1);

    private String leaderId;
    private String followerId;
    private String relayId;

    @BeforeEach
    void startNodes() throws IOException {
        leaderId = startCluster(3, 50, DEMOTION_TIMEOUT).id();
        followerId = cluster.listOtherIds(leaderId).get(0);
        relayId = cluster.listOtherIds(leaderId).get(1);
        cluster.commitValues(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerThatOnlyTheLeaderCannotReachRemainsAVoter(boolean blocksBothDirections) {
        cluster.setCallsPaused(leaderId, followerId, true);
        cluster.setCallsPaused(followerId, leaderId, blocksBothDirections);
        cluster.commitValues(10);

        await().during(DEMOTION_TIMEOUT.multipliedBy(5))
                .until(() ->
                        cluster.getNode(relayId).log().getMembership().equals(Membership.ofVoters(cluster.nodeIds)));

        assertServesWithout(leaderId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerRestartsWithoutALinkToTheOtherFollower(boolean erasesDisk) throws IOException {
        cluster.blockLink(followerId, relayId);

        restartNode(followerId, erasesDisk);

        cluster.waitUntilReady();
        assertServesWithout(relayId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerCatchesUpAfterTheDeathOfALeaderThatItNeverReached(boolean erasesDisk) throws IOException {
        cluster.blockLink(leaderId, followerId);
        cluster.commitValues(200);

        TestNode follower = restartNode(followerId, erasesDisk);

        waitUntil(() -> follower.log().getStatus().awaitedPeerIds().isEmpty());
        waitUntil(() -> cluster.getNode(relayId).log().getMembership().isFullVoter(followerId));
        assertServesWithout(leaderId);
    }

    @Test
    void leaderThatNoPeerCanCallGivesWay() {
        List<String> followerIds = cluster.listOtherIds(leaderId);

        followerIds.forEach(followerId -> cluster.setCallsPaused(followerId, leaderId, true));

        TestNode successor = TestCluster.waitForLeaderAmong(
                followerIds.stream().map(cluster::getNode).toList());
        assertThat(TestCluster.awaitSuccess(successor.proposeValue("after the transfer")))
                .isTrue();
    }

    @Test
    void followerThatServesNoReadIsNotReady() {
        TestNode follower = cluster.getNode(cluster.listOtherIds(leaderId).get(0));
        CompletableFuture<Void> release = new CompletableFuture<>();
        follower.state().applyHook = release::join;

        try {
            cluster.waitForLeader().proposeValue("never applied").join();
            TestCluster.waitUntil(() -> !follower.log().getStatus().ready());
        } finally {
            release.complete(null);
        }

        cluster.waitUntilReady();
    }

    @Test
    void learnerThatOnlyTheLeaderCannotReachIsPromotedThroughARelay() throws IOException {
        stopUntilDemoted(followerId);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.blockLink(leaderId, followerId);

        cluster.startNode(followerId);

        cluster.waitUntilReady();
        waitUntil(() -> cluster.waitForLeader().id().equals(relayId));
        assertServesWithout(leaderId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void learnerRelaysBetweenTwoVotersUntilItIsPromoted(boolean erasesDisk) throws IOException {
        stopUntilDemoted(relayId);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.blockLink(leaderId, followerId);
        waitUntil(() -> !cluster.getNode(leaderId).log().getStatus().ready());
        if (erasesDisk) {
            cluster.eraseDisk(relayId);
        }

        cluster.startNode(relayId);

        cluster.waitUntilReady();
        waitUntil(() -> cluster.getNode(relayId).log().getMembership().equals(Membership.ofVoters(cluster.nodeIds)));
        assertServesWithout(leaderId);
    }

    @Test
    void emptyNodeWaitsForAVoterThatNoPeerReaches() throws IOException {
        cluster.blockLink(leaderId, relayId);
        cluster.commitValues(10);
        cluster.setIsolated(leaderId, true);

        TestNode follower = restartNode(followerId, true);

        await().during(Duration.ofSeconds(3))
                .atMost(Duration.ofSeconds(60))
                .until(() -> follower.log().getStatus().awaitedPeerIds().equals(List.of(leaderId)));
        cluster.setCallsPaused(relayId, leaderId, false);
        cluster.setCallsPaused(leaderId, relayId, false);
        cluster.assertConsistent();
    }

    private TestNode restartNode(String nodeId, boolean erasesDisk) throws IOException {
        cluster.stopNode(nodeId);
        if (erasesDisk) {
            cluster.eraseDisk(nodeId);
        }
        return cluster.startNode(nodeId);
    }

    /** The dead node's connections stall, as they do when its machine loses power. */
    private void assertServesWithout(String deadId) {
        cluster.setIsolated(deadId, true);
        cluster.stopNode(deadId);
        cluster.assertConsistent();
    }
}
