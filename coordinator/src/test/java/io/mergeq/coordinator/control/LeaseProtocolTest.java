package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LeaseProtocolTest {
    private final VirtualCluster cluster = new VirtualCluster(1);

    @Test
    void suspicionFundsThePathElsewhereAndOnlyExpiryReleasesTheSlot() {
        VirtualWorker silent = startLongBuild("a");
        VirtualWorker healthy = cluster.addWorker("healthy", 1);
        silent.lossProbability = 1;

        cluster.loop.advanceTime(9_000);
        assertThat(healthy.runningBuilds).isEmpty();
        cluster.loop.advanceTime(2_000);
        assertThat(healthy.runningBuilds).hasSize(1);
        cluster.loop.advanceTime(53_000);
        assertThat(silent.runningBuilds).isEmpty();
        assertThat(cluster.getLedger().getChargedBuilds()).hasSize(2);
        cluster.loop.advanceTime(2_000);
        assertThat(cluster.getLedger().getChargedBuilds()).hasSize(1);
    }

    @Test
    void repeatedElectionsDoNotPostponeTheExpiryOfASuspectedSession() {
        startLongBuild("a").lossProbability = 1;

        for (String nodeId : List.of("b", "c", "a", "b")) {
            cluster.loop.advanceTime(15_000);
            cluster.consensus.electLeader(nodeId);
        }

        cluster.loop.advanceTime(14_000);
        assertThat(cluster.getLedger().getChargedBuilds()).hasSize(1);
        cluster.loop.advanceTime(2_000);
        assertThat(cluster.getLedger().getChargedBuilds()).isEmpty();
    }

    @Test
    void repeatedRestartsDoNotPostponeTheExpiryWithoutBound() {
        VirtualWorker silent = startLongBuild("a");
        silent.lossProbability = 1;
        long startMs = cluster.loop.getNowMs();

        while (!cluster.getLedger().getChargedBuilds().isEmpty() && cluster.loop.getNowMs() - startMs < 300_000) {
            cluster.restartNodes();
            cluster.loop.advanceTime(6_000);
        }

        assertThat(cluster.loop.getNowMs() - startMs).isBetween(65_000L, 120_000L);
        assertThat(silent.runningBuilds).isEmpty();
    }

    @Test
    void briefSilencesAfterElectionsDoNotAddUpToASuspicion() {
        VirtualWorker worker = startLongBuild("c");
        for (String nodeId : List.of("b", "a", "b", "a", "b")) {
            worker.lossProbability = 1;
            cluster.consensus.electLeader(nodeId);
            cluster.loop.advanceTime(4_000);
            worker.lossProbability = 0;
            cluster.loop.advanceTime(6_000);
        }
        cluster.loop.advanceTime(300_000);

        assertThat(cluster.getFinalBuilds("long"))
                .extracting(BuildRecord::result)
                .containsExactly(BuildResult.PASSED);
    }

    @Test
    void secondWorkerWithTheSameNameGetsBuildsOnlyAfterTheFirstHasStopped() {
        VirtualWorker first = startLongBuild("a");
        VirtualWorker second = cluster.addWorker("worker", 1);
        cluster.loop.advanceTime(10_000);
        cluster.submitChange("other", "other", 1_000);
        cluster.loop.advanceTime(100_000);

        assertThat(first.runningBuilds).hasSize(1);
        assertThat(second.runningBuilds).isEmpty();
        assertThat(cluster.getLedger().getSessions()).hasSize(1);
        first.worker.requestShutdown();
        cluster.loop.advanceTime(40_000);
        assertThat(second.runningBuilds).hasSize(1);
    }

    @Test
    void suspectedSessionIsRenewedOnlyAfterTheEndOfItsSuspicionCommits() {
        startLongBuild("a").lossProbability = 1;
        cluster.loop.advanceTime(15_000);
        PeerService leader = cluster.controllers.get("a").getPeerService();
        var sessions = List.of(cluster.getLedger().getSessions().get(0).id());

        cluster.consensus.failsProposals = true;
        var uncommittedRenewal = leader.renewLeases(sessions);
        cluster.loop.advanceTime(100);
        assertThat(uncommittedRenewal).isCompletedExceptionally();

        cluster.consensus.failsProposals = false;
        var renewal = leader.renewLeases(sessions);
        cluster.loop.advanceTime(100);
        assertThat(renewal)
                .isCompletedWithValueMatching(result -> result.endedSessions().isEmpty());
        assertThat(cluster.getLedger().getSessions().get(0).suspected()).isFalse();
    }

    @Test
    void suspectedWorkerThatReturnsGetsBuildsAgain() {
        VirtualWorker worker = startLongBuild("b");
        worker.lossProbability = 1;
        cluster.loop.advanceTime(15_000);
        worker.lossProbability = 0;
        cluster.loop.advanceTime(400_000);

        assertThat(cluster.getFinalBuilds("long"))
                .extracting(BuildRecord::result)
                .containsExactlyInAnyOrder(BuildResult.CANCELLED, BuildResult.PASSED);
    }

    @Test
    void quorumLossOfThirtySecondsLosesNoBuild() {
        startLongBuild("b");
        cluster.consensus.isolateNode("a");
        cluster.loop.advanceTime(30_000);
        cluster.consensus.healPartitions();
        cluster.loop.advanceTime(300_000);

        assertThat(cluster.getFinalBuilds("long"))
                .extracting(BuildRecord::result)
                .containsExactly(BuildResult.PASSED);
    }

    @Test
    void pauseOfTheLeaderIsNotCountedAsSilence() {
        startLongBuild("a");
        cluster.loop.skipTime(30_000);
        cluster.loop.advanceTime(300_000);

        assertThat(cluster.getFinalBuilds("long"))
                .extracting(BuildRecord::result)
                .containsExactly(BuildResult.PASSED);
    }

    @Test
    void deposedLeaderGrantsNoLease() {
        VirtualWorker worker = startLongBuild("a");
        cluster.consensus.isolateNode("a");
        cluster.consensus.electLeader("b");

        cluster.loop.advanceTime(60_000);
        assertThat(worker.runningBuilds).isEmpty();
        assertThat(cluster.getLedger().getChargedBuilds()).hasSize(1);
        cluster.loop.advanceTime(6_000);
        assertThat(cluster.getLedger().getChargedBuilds()).isEmpty();
    }

    @Test
    void buildDurationSurvivesFailoverToANodeWhoseWallClockIsBehind() {
        startLongBuild("c");
        cluster.loop.advanceTime(100_000);
        cluster.consensus.electLeader("b");
        cluster.loop.advanceTime(201_000);

        assertThat(cluster.getFinalBuilds("long"))
                .singleElement()
                .satisfies(build -> assertThat(
                                build.completion().finishedAtMs() - build.spec().fundedAtMs())
                        .isBetween(299_990L, 300_100L));
    }

    @Test
    void buildThatIsFundedWhileItsWorkerShutsDownIsNotLost() {
        VirtualWorker worker = cluster.addWorker("leaving", 1);
        cluster.loop.advanceTime(1_000);
        worker.lossProbability = 1;
        cluster.submitChange("short", "target", 1);
        worker.worker.requestShutdown();
        worker.lossProbability = 0;
        cluster.addWorker("staying", 1);
        cluster.loop.advanceTime(60_000);

        assertThat(cluster.getFinalBuilds("short"))
                .extracting(BuildRecord::result)
                .contains(BuildResult.CANCELLED, BuildResult.PASSED)
                .doesNotContain(BuildResult.LOST);
    }

    @Test
    void cleanShutdownReleasesSlotsAtOnce() {
        VirtualWorker worker = startLongBuild("b");
        worker.worker.requestShutdown();
        cluster.loop.advanceTime(20);

        assertThat(worker.worker.getShutdown()).isCompleted();
        assertThat(cluster.getLedger().getSessions()).isEmpty();
        assertThat(cluster.getLedger().getChargedBuilds()).isEmpty();
    }

    @Test
    void sessionReopenedByALateHeartbeatStartsNothingAndLeaksNoSlot() {
        VirtualWorker worker = startLongBuild("b");
        worker.worker.requestShutdown();
        cluster.loop.advanceTime(20);
        cluster.controllers.get("b").getWorkerGateway().receiveMessage(message -> {}, worker.sentMessages.get(0));
        cluster.loop.advanceTime(66_000);

        assertThat(cluster.startedBuilds).hasSize(1);
        assertThat(cluster.getLedger().getSessions()).isEmpty();
        assertThat(cluster.getLedger().getChargedBuilds()).isEmpty();
    }

    @Property(tries = 25, seed = "1")
    void buildsStartOnceAndRunOnlyWhileChargedUnderMessageFaults(@ForAll long seed) {
        VirtualCluster faulty = new VirtualCluster(seed);
        Random random = faulty.random;
        List<VirtualWorker> workers = List.of(faulty.addWorker("w1", 4), faulty.addWorker("w2", 4));
        for (int index = 0; index < 40; index++) {
            faulty.submitChange("c" + index, "t" + random.nextInt(4), 1 + random.nextInt(90));
            VirtualWorker worker = workers.get(random.nextInt(workers.size()));
            worker.lossProbability = random.nextInt(4) / 3.0;
            worker.duplicateProbability = 0.3;
            worker.maxDelayMs = random.nextBoolean() ? 1_000 : 150_000;
            if (random.nextInt(5) == 0) {
                faulty.consensus.healPartitions();
                faulty.consensus.isolateNode(index % 2 == 0 ? "a" : "b");
                faulty.consensus.electLeader(index % 2 == 0 ? "b" : "a");
            }
            faulty.loop.advanceTime(random.nextInt(30_000));
        }
        faulty.consensus.healPartitions();
        for (VirtualWorker worker : workers) {
            worker.lossProbability = 0;
            worker.maxDelayMs = 0;
        }
        faulty.loop.advanceTime(900_000);

        assertThat(faulty.getPendingCount()).isZero();
        assertThat(faulty.getLedger().getChargedBuilds()).isEmpty();
        assertThat(faulty.getLedger().getSessions()).hasSameSizeAs(workers);
    }

    private VirtualWorker startLongBuild(String nodeId) {
        VirtualWorker worker = cluster.addWorker("worker", 1);
        worker.reachableNodeIds = List.of(nodeId);
        cluster.submitChange("long", "target", 300);
        assertThat(worker.runningBuilds).hasSize(1);
        return worker;
    }
}
