package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.util.ThreadId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.junit.jupiter.api.Test;

class SnapshotTransferTest extends ClusterFixture {
    @Test
    void followerCatchesUpWhenItsDownloadOutlastsSeveralSnapshots() throws IOException {
        TestNode leader = startCluster(3, 10);
        String followerId = cluster.listOtherIds(leader.id()).get(0);
        leader.proposeValue("x".repeat(4 << 20)).join();
        cluster.stopNode(followerId);
        cluster.eraseDisk(followerId);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();

        cluster.limitBandwidth(followerId, 2_000);
        TestNode follower = cluster.startNode(followerId);
        TestCluster.waitUntil(() -> {
            cluster.proposeValues(10, () -> {});
            return follower.log().getStatus().ready();
        });

        cluster.assertConsistent();
        cluster.commitUntilSnapshot();
    }

    @Test
    void learnerCatchesUpAfterItsReplicatorHasStoppedSending() throws IOException, IllegalAccessException {
        String learnerId = startCluster(3, 10, Duration.ofSeconds(1)).id();
        stopUntilDemoted(learnerId);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        stopLearnerReplicator();

        cluster.startAllNodes();

        cluster.assertConsistent();
    }

    /** The replicator releases its snapshot, so the download fails with "Fail to find reader", and nothing more is sent. */
    @Test
    void learnerCatchesUpAfterItsReplicatorHasStoppedDuringADownload() throws IOException, IllegalAccessException {
        TestNode learner = startDownloadingLearner();

        stopLearnerReplicator();

        TestCluster.waitUntil(() -> learner.log().getStatus().ready());
        cluster.assertConsistent();
    }

    /** The order of a probe, a compaction of the log, a second trigger and the probe's rejection is forced under the lock. */
    @Test
    void replicatorIsReplacedIfAProbeIsRejectedDuringItsInstallation() throws Exception {
        String learnerId = startCluster(3, 10, Duration.ofSeconds(1)).id();
        stopUntilDemoted(learnerId);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.waitForLeader().proposeValue("x".repeat(2 << 20)).join();
        cluster.commitUntilSnapshot();
        cluster.limitBandwidth(learnerId, 1_000);
        TestNode learner = cluster.startNode(learnerId);
        TestCluster.waitUntil(() -> Files.exists(cluster.getDirectory(learnerId).resolve("snapshots/temp")));
        RaftNode leader = getLeaderNode();
        long nextIndex = leader.getLastLogIndex() + 1;
        ThreadId lock =
                leader.getReplicators().getReplicator(leader.listLearners().get(0));

        Object replicator = lock.lock();
        try {
            MethodUtils.invokeMethod(replicator, true, "resetInflights");
            for (long probedIndex : List.of(nextIndex, 2L)) {
                FieldUtils.writeField(replicator, "nextIndex", probedIndex, true);
                lock.lock();
                MethodUtils.invokeMethod(replicator, true, "sendProbeRequest");
            }
            assertThat(ReplicatorState.readState(lock)).isEqualTo(ReplicatorState.INSTALLING);
        } finally {
            lock.unlock();
        }

        // The timeout for a stalled log would take 15 s.
        await().atMost(Duration.ofSeconds(10)).until(() -> ReplicatorState.readState(lock) == ReplicatorState.ABSENT);
        TestCluster.waitUntil(() -> learner.log().getStatus().ready());
        cluster.assertConsistent();
    }

    /** A failed heartbeat can repair the state that the previous test forces. Here each poll sets it again, and no log lags. */
    @Test
    void replicatorInTheStateSnapshotWithoutAReaderIsReplaced() throws Exception {
        startCluster(3);
        RaftNode leader = getLeaderNode();
        ThreadId lock = leader.getReplicators()
                .getReplicator(RaftSettings.createPeerId(
                        cluster.listOtherIds(leader.getMemberId()).get(0)));

        TestCluster.waitUntil(() -> {
            Object replicator = lock == null ? null : lock.lock();
            if (replicator == null) {
                return true;
            }
            try {
                FieldUtils.writeField(replicator, "state", Replicator.State.Snapshot, true);
                return false;
            } finally {
                lock.unlock();
            }
        });

        cluster.assertConsistent();
    }

    @Test
    void learnerCatchesUpAfterHeartbeatsFailDuringItsDownload() throws IOException, InterruptedException {
        TestNode learner = startDownloadingLearner();

        cluster.setIsolated(learner.id(), true);
        Thread.sleep(1_500);
        cluster.setIsolated(learner.id(), false);

        TestCluster.waitUntil(() -> learner.log().getStatus().ready());
        cluster.assertConsistent();
    }

    @Test
    void followerDeletesDownloadedSnapshotOnceItHasANewerOne() throws IOException {
        TestNode leader = startCluster(3, 10);
        String followerId = cluster.listOtherIds(leader.id()).get(0);
        cluster.stopNode(followerId);
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        TestNode follower = cluster.startNode(followerId);
        TestCluster.waitUntil(() -> follower.log().getStatus().ready() && cluster.getSnapshotIndex(followerId) > 0);
        Path download =
                cluster.getDirectory(followerId).resolve("snapshots/snapshot_" + cluster.getSnapshotIndex(followerId));
        assertThat(download).isDirectory();

        cluster.commitUntilSnapshot();

        TestCluster.waitUntil(() -> Files.notExists(download));
        cluster.assertConsistent();
    }

    /** The storage takes its lock after it has verified a download, and before it renames and syncs it. */
    @Test
    void cancellationWhileADownloadIsStoredIsNoDiskError() throws Exception {
        TestNode learner = startDownloadingLearner();
        RaftNode node = (RaftNode) FieldUtils.readField(learner.log(), "node", true);
        Object storage = node.getSnapshotExecutor().getSnapshotStorage();
        ReentrantLock lock = (ReentrantLock) FieldUtils.readField(storage, "lock", true);
        SnapshotCopier copier = (SnapshotCopier) FieldUtils.readField(storage, "copier", true);
        CompletableFuture<Thread> downloadThread = new CompletableFuture<>();
        learner.state().verificationHook = () -> downloadThread.complete(Thread.currentThread());

        lock.lock();
        try {
            TestCluster.waitUntil(() -> downloadThread.isDone() && lock.hasQueuedThread(downloadThread.join()));
            copier.cancel();
        } finally {
            lock.unlock();
        }

        TestCluster.waitUntil(() -> learner.log().getStatus().ready() || learner.state().fatalError != null);
        assertThat(learner.state().fatalError).isNull();
        assertThat(copier.getRaftError()).isEqualTo(RaftError.ECANCELED);
        cluster.assertConsistent();
    }

    private TestNode startDownloadingLearner() throws IOException {
        String learnerId = startCluster(3, 10, Duration.ofSeconds(1)).id();
        stopUntilDemoted(learnerId);
        cluster.waitForLeader().proposeValue("x".repeat(6 << 20)).join();
        cluster.commitUntilSnapshot();
        cluster.commitUntilSnapshot();
        cluster.limitBandwidth(learnerId, 2_000);
        TestNode learner = cluster.startNode(learnerId);
        TestCluster.waitUntil(() -> Files.exists(cluster.getDirectory(learnerId).resolve("snapshots/temp")));
        return learner;
    }

    private void stopLearnerReplicator() throws IllegalAccessException {
        RaftNode leader = getLeaderNode();
        assertThat(leader.getReplicators().stopReplicator(leader.listLearners().get(0)))
                .isTrue();
    }
}
