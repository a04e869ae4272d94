package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.ClusterDefinition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Measures three in-process nodes. Runs only when named: {@code -Dtest=ReplicationBenchmark}. */
class ReplicationBenchmark extends ClusterFixture {
    private static final String VALUE = "x".repeat(256);
    private static final int MAX_IN_FLIGHT = 1000;

    @Test
    void measureLatencyAndThroughput() throws Exception {
        try (FileChannel file =
                FileChannel.open(directory.resolve("sync"), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            printLatency("append and fdatasync", 500, () -> {
                file.write(ByteBuffer.allocate(VALUE.length()));
                file.force(false);
                return null;
            });
        }
        try (DirectCluster nodes = DirectCluster.start(ClusterDefinition.createOnFreePorts(3, 1), directory)) {
            TestNode leader = nodes.waitForLeader();
            TestNode follower = nodes.nodes().stream()
                    .filter(node -> !node.equals(leader))
                    .findFirst()
                    .orElseThrow();
            printLatency("commit, cold", 2000, () -> leader.proposeValue(VALUE).join());
            printThroughput(leader, 200_000);
            printLatency("commit", 2000, () -> leader.proposeValue(VALUE).join());
            printLatency(
                    "leader read", 1000, () -> leader.log().awaitReadBarrier().join());
            printLatency("commit, then follower read", 1000, () -> {
                leader.proposeValue(VALUE).join();
                return follower.log().awaitReadBarrier().join();
            });
            printLatency("proposal to follower apply", 50, () -> {
                long index = leader.proposeValue(VALUE).join();
                while (follower.log().getStatus().appliedIndex() < index) {
                    Thread.onSpinWait();
                }
                return null;
            });
            assertThat(follower.readValues()).hasSameSizeAs(leader.state().contexts);
        }
    }

    @Test
    void measureFailoverFromIsolatedLeader() throws IOException {
        startCluster(3);
        long[] samples = new long[20];
        for (int trial = 0; trial < samples.length; trial++) {
            String leaderId = cluster.waitForLeader().id();
            List<TestNode> followers = cluster.listOtherIds(leaderId).stream()
                    .map(cluster::getNode)
                    .toList();
            long startNanos = System.nanoTime();
            cluster.setIsolated(leaderId, true);
            TestCluster.waitForLeaderAmong(followers).proposeValue(VALUE).join();
            samples[trial] = System.nanoTime() - startNanos;
            cluster.setIsolated(leaderId, false);
            cluster.assertConsistent();
        }
        printPercentiles("failover", samples);
    }

    private static void printThroughput(TestNode leader, int entryCount) {
        List<CompletableFuture<Long>> results = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (int index = 0; index < entryCount; index++) {
            if (index >= MAX_IN_FLIGHT) {
                results.get(index - MAX_IN_FLIGHT).join();
            }
            results.add(leader.proposeValue(VALUE));
        }
        results.forEach(CompletableFuture::join);
        System.out.printf("throughput: %.0f commits/s%n", entryCount * 1e9 / (System.nanoTime() - startNanos));
    }

    private static void printLatency(String name, int sampleCount, Callable<?> operation) throws Exception {
        long[] samples = new long[sampleCount];
        for (int index = 0; index < sampleCount; index++) {
            long startNanos = System.nanoTime();
            operation.call();
            samples[index] = System.nanoTime() - startNanos;
        }
        printPercentiles(name, samples);
    }

    private static void printPercentiles(String name, long[] samplesNanos) {
        Arrays.sort(samplesNanos);
        int count = samplesNanos.length;
        System.out.printf(
                "%s: p50 %.2f ms, p99 %.2f ms, max %.2f ms%n",
                name,
                samplesNanos[count / 2] / 1e6,
                samplesNanos[count * 99 / 100] / 1e6,
                samplesNanos[count - 1] / 1e6);
    }
}
