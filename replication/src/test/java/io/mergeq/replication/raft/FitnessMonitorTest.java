package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.replication.Remotes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;

class FitnessMonitorTest extends ClusterFixture {
    private static final Duration INTERVAL = Duration.ofMillis(300);
    private static final Set<String> REMOTE_IDS = Set.of("a", "b");

    /** Exceeds the time until a transfer. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(4);

    private final Map<String, Set<String>> reachedIdsByNode = new ConcurrentHashMap<>();
    private final AtomicInteger probeCount = new AtomicInteger();

    @Test
    void busyLeaderGivesWayToTheOnlyVoterThatReachesStrictlyMoreRemotes() throws IOException {
        TestNode leader = startClusterWithRemotes();
        long term = leader.state().leaderTerm;
        TestNode successor = cluster.getNode(cluster.listOtherIds(leader.id()).get(1));
        cluster.commitValues(10);
        assertThat(probeCount).hasValue(0);

        reachedIdsByNode.put(cluster.listOtherIds(leader.id()).get(0), Set.of("b"));
        reachedIdsByNode.put(leader.id(), Set.of("a"));

        await().atMost(Duration.ofSeconds(60))
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    var unused = leader.proposeValue("load");
                    return successor.state().leaderTerm > term;
                });
        cluster.assertConsistent();
    }

    @Test
    void leaderKeepsItsTermIfNoVoterReachesStrictlyMoreRemotes() throws IOException {
        TestNode leader = startClusterWithRemotes();
        reachedIdsByNode.put(cluster.listOtherIds(leader.id()).get(0), Set.of("b"));
        reachedIdsByNode.put(cluster.listOtherIds(leader.id()).get(1), Set.of("a"));
        reachedIdsByNode.put(leader.id(), Set.of("a"));

        assertKeepsLeading(leader, OBSERVATION_PERIOD);
        assertThat(probeCount).hasPositiveValue();
    }

    @Test
    void leaderWithASlowDiskGivesWayOnlyIfTheFastVotersAreAQuorum() throws Exception {
        TestNode leader = startCluster(3, TestCluster.NO_SNAPSHOTS, INTERVAL);
        TestNode follower = cluster.getNode(cluster.listOtherIds(leader.id()).get(0));
        CountDownLatch followerRepair = slowDownDisk(follower);
        // A test of the disk must have met the delay.
        assertKeepsLeading(leader, DiskMonitor.TEST_INTERVAL.multipliedBy(2));
        CountDownLatch leaderRepair = slowDownDisk(leader);
        assertKeepsLeading(leader, OBSERVATION_PERIOD);

        followerRepair.countDown();

        TestCluster.waitForLeaderAmong(
                cluster.listOtherIds(leader.id()).stream().map(cluster::getNode).toList());
        leaderRepair.countDown();
        cluster.assertConsistent();
    }

    private static void assertKeepsLeading(TestNode leader, Duration period) {
        long term = leader.state().leaderTerm;
        await().during(period)
                .atMost(period.multipliedBy(3))
                .until(() -> leader.log().getStatus().term() == term);
    }

    /** Delays each write of the log, and each test of the disk, until the result is counted down. */
    private CountDownLatch slowDownDisk(TestNode node) throws IOException, IllegalAccessException {
        CountDownLatch repair = new CountDownLatch(1);
        Object logEnd = FieldUtils.readField(node.log(), "logEnd", true);
        RandomAccessFile slowFile =
                new RandomAccessFile(
                        cluster.getDirectory(node.id())
                                .resolve(RaftFiles.LOG_END_FILE)
                                .toFile(),
                        "rwd") {
                    @Override
                    public void write(byte[] bytes) throws IOException {
                        var unused = Uninterruptibles.awaitUninterruptibly(repair, Duration.ofMillis(900));
                        super.write(bytes);
                    }
                };
        synchronized (logEnd) {
            ((RandomAccessFile) FieldUtils.readField(logEnd, "output", true)).close();
            FieldUtils.writeField(logEnd, "output", slowFile, true);
        }
        return repair;
    }

    private TestNode startClusterWithRemotes() throws IOException {
        TestNode leader = startCluster(3, TestCluster.NO_SNAPSHOTS, INTERVAL);
        for (String nodeId : cluster.nodeIds) {
            reachedIdsByNode.put(nodeId, REMOTE_IDS);
            cluster.getNode(nodeId).log().setRemotes(new TestRemotes(nodeId));
        }
        return leader;
    }

    /** The probe of an unreached remote {@code b} hangs, like a connection whose packets are dropped. */
    private final class TestRemotes implements Remotes {
        private final String nodeId;

        TestRemotes(String nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public Set<String> listIds() {
            return REMOTE_IDS;
        }

        @Override
        public Set<String> listSuspectedIds() {
            return Sets.difference(REMOTE_IDS, reachedIdsByNode.get(nodeId));
        }

        @Override
        public boolean probeRemote(String id) {
            probeCount.incrementAndGet();
            boolean isReached = reachedIdsByNode.get(nodeId).contains(id);
            try {
                if (!isReached && id.equals("b")) {
                    new CountDownLatch(1).await();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
            return isReached;
        }
    }
}
