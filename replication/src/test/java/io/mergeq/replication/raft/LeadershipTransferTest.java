package io.mergeq.replication.raft;

import static io.mergeq.replication.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.replication.ReplicationStatus.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeadershipTransferTest extends ClusterFixture {
    /** Several election timeouts. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(3);

    private final CompletableFuture<Void> replayEnd = new CompletableFuture<>();
    private final AtomicReference<TestNode> firstLeader = new AtomicReference<>();

    @AfterEach
    void finishReplay() {
        replayEnd.complete(null);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void readyFollowersCommitWhileTheElectedNodeReplays(int nodeCount) throws IOException {
        restartWithBlockedReplay(nodeCount, node -> node.equals(firstLeader.get()));

        cluster.commitValues(10);

        assertThat(firstLeader.get().state().getValues()).isEmpty();
        finishReplay();
        cluster.assertConsistent();
    }

    @Test
    void leaderKeepsItsTermWhileEveryNodeReplays() throws IOException {
        restartWithBlockedReplay(3, node -> true);

        await().during(OBSERVATION_PERIOD)
                .atMost(OBSERVATION_PERIOD.multipliedBy(5))
                .until(() -> firstLeader.get().log().getStatus().role() == Role.LEADER);

        finishReplay();
        cluster.assertConsistent();
    }

    /** Restarts every node, and returns when the first leader has begun its replay. */
    private void restartWithBlockedReplay(int nodeCount, Predicate<TestNode> isBlocked) throws IOException {
        String isolatedId = startCluster(nodeCount).id();
        cluster.commitValues(10);
        cluster.stopAllNodes();
        // The restart gate allows no election until this node answers.
        cluster.setIsolated(isolatedId, true);
        for (String nodeId : cluster.nodeIds) {
            TestNode node = cluster.startNode(nodeId);
            node.state().applyHook = () -> {
                if (node.log().getStatus().role() == Role.LEADER) {
                    firstLeader.compareAndSet(null, node);
                }
                if (isBlocked.test(node)) {
                    replayEnd.join();
                }
            };
        }
        cluster.setIsolated(isolatedId, false);
        waitUntil(() -> firstLeader.get() != null);
    }
}
