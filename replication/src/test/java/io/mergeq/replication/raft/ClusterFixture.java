package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.ReplicationException;
import io.mergeq.replication.ReplicationException.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a directory, and stops the test's cluster. */
abstract class ClusterFixture {
    @TempDir
    Path directory;

    TestCluster cluster;

    /** Starts a cluster and returns its leader. */
    TestNode startCluster(int nodeCount, int snapshotEntryCount) throws IOException {
        return startCluster(
                nodeCount,
                snapshotEntryCount,
                RaftLogOptions.createDefault(directory).demotionTimeout());
    }

    TestNode startCluster(int nodeCount, int snapshotEntryCount, Duration demotionTimeout) throws IOException {
        cluster = new TestCluster(directory, nodeCount, snapshotEntryCount, demotionTimeout);
        return cluster.waitForLeader();
    }

    TestNode startCluster(int nodeCount) throws IOException {
        return startCluster(nodeCount, TestCluster.NO_SNAPSHOTS);
    }

    void stopUntilDemoted(String nodeId) {
        cluster.stopNode(nodeId);
        TestCluster.waitUntil(() ->
                !cluster.waitForLeader().log().getMembership().getAllVoterIds().contains(nodeId));
    }

    RaftNode getLeaderNode() throws IllegalAccessException {
        return (RaftNode) FieldUtils.readField(cluster.waitForLeader().log(), "node", true);
    }

    @AfterEach
    void stopCluster() throws IOException {
        if (cluster != null) {
            cluster.close();
        }
    }

    static void assertFails(CompletableFuture<?> future, Reason... expectedReasons) {
        assertThat(future.handle((result, error) -> error)
                        .orTimeout(60, TimeUnit.SECONDS)
                        .join())
                .isInstanceOfSatisfying(
                        ReplicationException.class,
                        error -> assertThat(expectedReasons).contains(error.getReason()));
    }
}
