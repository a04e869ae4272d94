package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;

class DiskMonitorTest extends ClusterFixture {
    @Test
    void followersReplaceALeaderWhoseDiskStalls() throws Exception {
        TestNode leader = startCluster(3);
        List<TestNode> followers =
                cluster.listOtherIds(leader.id()).stream().map(cluster::getNode).toList();

        // Every write of the file waits for its monitor.
        synchronized (FieldUtils.readField(leader.log(), "logEnd", true)) {
            TestNode successor = TestCluster.waitForLeaderAmong(followers);
            assertThat(TestCluster.awaitSuccess(successor.proposeValue("during the stall")))
                    .isTrue();
        }

        cluster.waitUntilReady();
        cluster.assertConsistent();
        assertThat(leader.state().fatalError).isNull();
    }

    @Test
    void nodeStopsWhenItsDiskFailsWhileTheLogIsIdle() throws IOException {
        TestNode node = startCluster(1);

        Files.delete(cluster.getDirectory(node.id()).resolve(RaftFiles.LOG_END_FILE));

        TestCluster.waitUntil(() -> node.state().fatalError != null);
    }
}
