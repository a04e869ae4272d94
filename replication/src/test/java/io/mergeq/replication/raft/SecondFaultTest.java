package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;

/** An open bug: see journal/bug-k11-second-fault.md. */
class SecondFaultTest extends ClusterFixture {
    @Test
    void majorityServesIfOneNodeRestartsAsAnotherDies() throws IOException {
        startCluster(3);
        cluster.commitValues(10);
        cluster.stopNode("node-0");
        cluster.stopNode("node-1");

        TestNode restarted = cluster.startNode("node-1");

        assertThatThrownBy(() -> await().atMost(Duration.ofSeconds(3))
                        .until(() -> restarted.log().getStatus().ready()))
                .as("expected to fail")
                .isInstanceOf(ConditionTimeoutException.class);
        cluster.startAllNodes();
        cluster.assertConsistent();
    }
}
