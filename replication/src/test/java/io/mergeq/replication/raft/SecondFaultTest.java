package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;

/** See journal/bugs/k11-second-fault.md, which shows that the first case has no safe fix. */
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

    @Test
    void nodesRestartOnEmptyDisksBesideTwoDeadOnes() throws IOException {
        stopUntilDemoted(startCluster(5, 50, Duration.ofSeconds(1)).id());
        cluster.commitUntilSnapshot();
        cluster.stopNode(cluster.waitForLeader().id());

        for (String nodeId : listRunningIds()) {
            cluster.commitValues(10);
            cluster.stopNode(nodeId);
            cluster.eraseDisk(nodeId);
            cluster.startNode(nodeId);
            cluster.waitUntilReady();
            cluster.assertConsistent();
        }

        cluster.startAllNodes();
        cluster.assertConsistent();
    }

    @Test
    void fencedVoterPassesItsGateAgainWithoutARestart() throws IOException, IllegalAccessException {
        stopUntilDemoted(startCluster(5, 50, Duration.ofSeconds(1)).id());
        TestNode isolated = cluster.waitForLeader();
        IncarnationTable incarnations = (IncarnationTable) FieldUtils.readField(isolated.log(), "incarnations", true);
        long fencedIncarnation = incarnations.getOwnIncarnation();
        String restartedId = listRunningIds().stream()
                .filter(id -> !id.equals(isolated.id()))
                .findFirst()
                .orElseThrow();
        cluster.proposeValues(10, () -> cluster.setIsolated(isolated.id(), true));
        cluster.stopNode(restartedId);
        cluster.eraseDisk(restartedId);
        TestNode restarted = cluster.startNode(restartedId);
        TestCluster.waitUntil(() -> restarted.log().getStatus().ready());
        cluster.commitValues(10);

        cluster.setIsolated(isolated.id(), false);
        TestCluster.waitUntil(() -> incarnations.getOwnIncarnation() > fencedIncarnation);
        cluster.waitUntilReady();

        assertThat(isolated.state().fatalError).isNull();
        cluster.stopNode(restartedId);
        cluster.assertConsistent();
    }

    @Test
    void nodeFencesADeadVoterThroughARelay() throws IOException {
        stopUntilDemoted(startCluster(5, 50, Duration.ofSeconds(1)).id());
        cluster.commitValues(10);
        cluster.stopNode(cluster.waitForLeader().id());
        List<String> runningIds = listRunningIds();
        cluster.stopNode(runningIds.get(0));
        cluster.eraseDisk(runningIds.get(0));
        cluster.blockLink(runningIds.get(0), runningIds.get(1));

        cluster.startNode(runningIds.get(0));

        cluster.waitUntilReady();
        cluster.assertConsistent();
    }

    private List<String> listRunningIds() {
        return cluster.nodeIds.stream()
                .filter(id -> cluster.getNode(id) != null)
                .toList();
    }
}
