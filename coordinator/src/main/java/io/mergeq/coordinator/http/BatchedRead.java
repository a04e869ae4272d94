package io.mergeq.coordinator.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Answers all waiting requests with one computation on its own thread, so that the cost of a read hardly grows with the
 * number of readers. A request joins only a batch that starts after it, so no result is stale. Under load, the thread pauses between
 * batches, which bounds its share of a core and of the threads that it calls.
 */
final class BatchedRead<K, V> implements AutoCloseable {
    private static final int PAUSE_TO_WORK_RATIO = 3;
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(120).toNanos();
    /** A batch of up to this many requests is followed by no pause, so that light load adds no latency. */
    private static final int MAX_UNPAUSED_BATCH_SIZE = 2;

    private static final long MIN_PAUSE_NANOS = Duration.ofMillis(5).toNanos();

    private final Function<Set<K>, Function<K, V>> loader;
    private final BlockingQueue<Request<K, V>> requests = new LinkedBlockingQueue<>();
    private final Thread thread;

    private record Request<K, V>(K key, CompletableFuture<V> result) {}

    /** Starts the thread. {@code loader} may block, and returns the lookup of the results. Its exception fails the batch. */
    BatchedRead(String threadName, Function<Set<K>, Function<K, V>> loader) {
        this.loader = loader;
        thread = new Thread(this::runBatches, threadName);
        thread.setDaemon(true);
        thread.start();
    }

    CompletableFuture<V> readValue(K key) {
        Request<K, V> request = new Request<>(key, new CompletableFuture<>());
        requests.add(request);
        return request.result();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void runBatches() {
        try {
            while (true) {
                List<Request<K, V>> batch = new ArrayList<>(List.of(requests.take()));
                requests.drainTo(batch);
                long startNanos = System.nanoTime();
                runBatch(batch);
                long pauseNanos = Math.min(MAX_PAUSE_NANOS, PAUSE_TO_WORK_RATIO * (System.nanoTime() - startNanos));
                if (batch.size() > MAX_UNPAUSED_BATCH_SIZE) {
                    TimeUnit.NANOSECONDS.sleep(Math.max(MIN_PAUSE_NANOS, pauseNanos));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runBatch(List<Request<K, V>> batch) {
        try {
            Function<K, V> lookup =
                    loader.apply(batch.stream().map(Request::key).collect(Collectors.toSet()));
            batch.forEach(request -> request.result().complete(lookup.apply(request.key())));
        } catch (RuntimeException e) {
            // Without a quorum, the later requests would otherwise wait for a second timeout.
            requests.drainTo(batch);
            batch.forEach(request -> request.result().completeExceptionally(e));
        }
    }
}
