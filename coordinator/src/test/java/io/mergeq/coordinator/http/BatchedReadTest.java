package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BatchedReadTest {
    private final BlockingQueue<Set<String>> startedBatches = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> gate = new CompletableFuture<>();
    private final AtomicInteger batchCount = new AtomicInteger();

    @AutoClose
    private final BatchedRead<String, String> read = new BatchedRead<>("test", keys -> {
        int batchNumber = batchCount.incrementAndGet();
        startedBatches.add(keys);
        if (batchNumber == 1) {
            gate.join();
        }
        return key -> key + batchNumber;
    });

    @Test
    void answersTheRequestsThatArriveDuringABatchWithOneLaterBatch() throws InterruptedException {
        CompletableFuture<String> first = read.readValue("a");
        startedBatches.take();
        List<CompletableFuture<String>> later =
                Stream.of("a", "b", "a").map(read::readValue).toList();

        gate.complete(null);

        assertThat(first.join()).isEqualTo("a1");
        assertThat(later).map(CompletableFuture::join).containsExactly("a2", "b2", "a2");
        assertThat(startedBatches).containsExactly(Set.of("a", "b"));
    }

    @Test
    void failsTheWaitingRequestsWithTheBatchAndThenRecovers() throws InterruptedException {
        CompletableFuture<String> first = read.readValue("a");
        startedBatches.take();
        CompletableFuture<String> waiting = read.readValue("b");

        gate.completeExceptionally(new IllegalStateException("no quorum"));

        assertThatThrownBy(first::join).hasMessageContaining("no quorum");
        assertThatThrownBy(waiting::join).hasMessageContaining("no quorum");
        assertThat(read.readValue("c").join()).isEqualTo("c2");
    }
}
