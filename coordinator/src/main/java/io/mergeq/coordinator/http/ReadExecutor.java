package io.mergeq.coordinator.http;

import io.javalin.http.Context;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.state.QueueView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Runs reads so that no number of them delays a write. They share quorum confirmations, hold no thread while they wait,
 * and compute on a quarter of the cores.
 */
final class ReadExecutor implements AutoCloseable {
    private static final int THREAD_COUNT = Math.max(2, Runtime.getRuntime().availableProcessors() / 4);
    private static final int MAX_LARGE_RESPONSE_COUNT = 2_000;
    /** The client of a read that has waited longer has probably given up. */
    private static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(5);

    private final ExecutorService readThreads = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            task -> new Thread(task, "http-read"),
            (task, executor) -> {
                throw new ApiException(ErrorCode.UNAVAILABLE, "the coordinator is stopping");
            });
    private final ExecutorService largeResponseThreads = new ThreadPoolExecutor(
            0,
            MAX_LARGE_RESPONSE_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            task -> new Thread(task, "http-large-response"),
            (task, executor) -> {
                throw new ApiException(
                        ErrorCode.OVERLOADED,
                        "the coordinator is at its limit of " + executor.getMaximumPoolSize() + " large responses");
            });
    private final ResponseMemory responseMemory = new ResponseMemory();
    private final List<BatchedRead<?, ?>> batchedReads = new ArrayList<>();
    private final Supplier<CompletableFuture<Long>> barrier;
    private final RequestLimit reads = new RequestLimit(ApiLimits.MAX_READS_IN_FLIGHT, "reads");
    private final RequestLimit longPolls = new RequestLimit(ApiLimits.MAX_LONG_POLLS, "long polls");

    ReadExecutor(QueueService service) {
        barrier = shareRead(
                "barrier", () -> service.readState(QueueView::getTimeMs).join());
    }

    /**
     * Returns a function that reads one key in a {@link BatchedRead}, with one call of {@code loader} for each group of keys, such as those of
     * one queue. Its {@link ApiException} fails only that group. Call this method only before the server starts.
     */
    <G, K, V> BiFunction<G, K, CompletableFuture<Optional<V>>> batchGroupedReads(
            String name, BiFunction<G, Set<K>, Map<K, V>> loader) {
        Function<Map.Entry<G, K>, CompletableFuture<Supplier<Optional<V>>>> reader =
                startBatchedRead(name, requests -> {
                    Map<G, Supplier<Map<K, V>>> results = new HashMap<>();
                    requests.stream()
                            .collect(Collectors.groupingBy(
                                    Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toSet())))
                            .forEach((group, keys) -> results.put(group, loadGroup(() -> loader.apply(group, keys))));
                    return request -> () -> Optional.ofNullable(Objects.requireNonNull(results.get(request.getKey()))
                            .get()
                            .get(request.getValue()));
                });
        return (group, key) -> reader.apply(Map.entry(group, key)).thenApply(Supplier::get);
    }

    /** Like {@link #batchGroupedReads}, for groups with one value. */
    <G, V> Function<G, CompletableFuture<V>> shareReads(String name, Function<G, V> loader) {
        var reader = batchGroupedReads(name, (G group, Set<String> keys) -> Map.of(name, loader.apply(group)));
        return group -> reader.apply(group, name).thenApply(Optional::orElseThrow);
    }

    /** Like {@link #shareReads}, for a single value. */
    <V> Supplier<CompletableFuture<V>> shareRead(String name, Supplier<V> loader) {
        Function<String, CompletableFuture<V>> reader = startBatchedRead(name, keys -> {
            V value = loader.get();
            return key -> value;
        });
        return () -> reader.apply(name);
    }

    /** Runs {@code read} once the history and the read copy hold every command that was committed before this call. */
    <T> CompletableFuture<T> runLinearizableRead(Supplier<T> read) {
        return barrier.get().thenCompose(unused -> runLocalRead(read));
    }

    <T> CompletableFuture<T> runLocalRead(Supplier<T> read) {
        long startNanos = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> {
                    checkQueueTime(startNanos, MAX_QUEUE_TIME);
                    return read.get();
                },
                readThreads);
    }

    /** Refuses a read that has waited since {@code startNanos} for longer than {@code maxTime}. */
    static void checkQueueTime(long startNanos, Duration maxTime) {
        if (System.nanoTime() - startNanos > maxTime.toNanos()) {
            throw new ApiException(
                    ErrorCode.OVERLOADED, "the read waited for more than " + maxTime.toMillis() + " ms behind others");
        }
    }

    /** Responds with the result of {@code read}: a body, a {@link LongPoll}, or a future of either. */
    CompletableFuture<Void> serveRead(Context context, Supplier<Object> read) {
        return reads.runWithPermit(() -> runLinearizableRead(read)
                .thenCompose(this::resolveBody)
                .thenComposeAsync(body -> writeBody(context, Responses.encodeJson(body)), readThreads));
    }

    /** Like {@link #serveRead}, for a text of bounded size. */
    CompletableFuture<Void> serveText(Context context, String contentType, Supplier<String> read) {
        return reads.runWithPermit(() -> runLinearizableRead(read)
                .thenAccept(text -> context.contentType(contentType).result(text)));
    }

    ResponseMemory getResponseMemory() {
        return responseMemory;
    }

    /** Sends a large {@code json} on a thread of its own, so that a slow client delays only itself. */
    CompletableFuture<Void> writeBody(Context context, byte[] json) {
        if (json.length <= ResponseMemory.MAX_SMALL_RESPONSE_BYTES) {
            Responses.writeEncodedJson(context, json);
            return CompletableFuture.allOf();
        }
        return CompletableFuture.runAsync(
                () -> {
                    try (ResponseMemory.Reservation unused = responseMemory.reserveBytes(json.length)) {
                        Responses.sendEncodedJson(context, json);
                    }
                },
                largeResponseThreads);
    }

    int countLongPolls() {
        return longPolls.countRequests();
    }

    @Override
    public void close() {
        batchedReads.forEach(BatchedRead::close);
        readThreads.shutdownNow();
        largeResponseThreads.shutdownNow();
    }

    private <K, V> Function<K, CompletableFuture<V>> startBatchedRead(
            String name, Function<Set<K>, Function<K, V>> loader) {
        BatchedRead<K, V> read = new BatchedRead<>("http-" + name, loader);
        batchedReads.add(read);
        return read::readValue;
    }

    /** Returns the result of {@code loader}, or a supplier that throws its {@link ApiException}. */
    private static <T> Supplier<T> loadGroup(Supplier<T> loader) {
        try {
            T value = loader.get();
            return () -> value;
        } catch (CompletionException e) {
            if (e.getCause() instanceof ApiException) {
                return () -> {
                    throw e;
                };
            }
            throw e;
        }
    }

    private CompletableFuture<Object> resolveBody(Object result) {
        if (result instanceof LongPoll poll) {
            return longPolls
                    .runWithPermit(poll.trigger())
                    .thenCompose(unused -> runLinearizableRead(poll.response()))
                    .thenCompose(this::resolveBody);
        }
        return result instanceof CompletableFuture<?> future
                ? future.thenCompose(this::resolveBody)
                : CompletableFuture.completedFuture(result);
    }
}
