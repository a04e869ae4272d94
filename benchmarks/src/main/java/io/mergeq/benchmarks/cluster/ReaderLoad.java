package io.mergeq.benchmarks.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Verify;
import io.mergeq.config.ClientConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Sends the requests of open web pages and of {@code submit --wait} clients, at their intervals, and checks the responses. */
final class ReaderLoad implements AutoCloseable {
    private static final long PAGE_INTERVAL_MS = 2_000;
    private static final long MIN_PAGE_DELAY_MS = 500;
    private static final long POLL_WAIT_MS = 5_000;
    private static final long RETRY_DELAY_MS = 100;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    /** An HttpClient has one selector thread, and searches its idle connections linearly. */
    private static final int HTTP_CLIENT_COUNT = 24;

    /** The age of a page's data just before a refresh replaces it, counted from the request for that data. */
    final Latencies pageAges = new Latencies();
    /** The time by which a long poll outlasts its wait. */
    final Latencies pollDelays = new Latencies();

    final LongAdder responseCount = new LongAdder();
    final LongAdder failureCount = new LongAdder();

    private final ClientConfig config;
    private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(2);
    private final List<HttpClient> clients = Stream.generate(() -> HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .executor(Runnable::run)
                    .build())
            .limit(HTTP_CLIENT_COUNT)
            .toList();
    private final SplittableRandom random = new SplittableRandom(1);
    private volatile boolean recording;
    private int readerCount;

    /** A request, and text that its response must contain. */
    record Read(String path, String expectedText) {
        static Read ofExplanation(String id, String query) {
            return new Read("/v1/changes/" + id + "/explanation" + query, "{\"change\":{\"id\":\"" + id + "\"");
        }
    }

    ReaderLoad(ClientConfig config) {
        this.config = config;
    }

    void addPage(List<Read> reads) {
        int index = readerCount++;
        scheduleTask(random.nextLong(PAGE_INTERVAL_MS), () -> refreshPage(index, reads, getTimeMs()));
    }

    void addWaitingClient(String id) {
        int index = readerCount++;
        scheduleTask(
                random.nextLong(POLL_WAIT_MS),
                () -> pollChange(index, Read.ofExplanation(id, "?wait_ms=" + POLL_WAIT_MS)));
    }

    void startRecording() {
        recording = true;
    }

    @Override
    public void close() {
        recording = false;
        scheduler.shutdownNow();
    }

    private void refreshPage(int index, List<Read> reads, long dataTimeMs) {
        long startMs = getTimeMs();
        var unused = CompletableFuture.allOf(reads.stream()
                        .map(read -> sendRead(index, read, "gzip"))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((result, failure) -> {
                    if (recording) {
                        pageAges.addSample((double) (getTimeMs() - dataTimeMs));
                    }
                    scheduleTask(
                            Math.max(MIN_PAGE_DELAY_MS, startMs + PAGE_INTERVAL_MS - getTimeMs()),
                            () -> refreshPage(index, reads, failure == null ? startMs : dataTimeMs));
                });
    }

    private void pollChange(int index, Read read) {
        long startMs = getTimeMs();
        var unused = sendRead(index, read, "identity").whenComplete((result, failure) -> {
            if (recording && failure == null) {
                pollDelays.addSample((double) (getTimeMs() - startMs - POLL_WAIT_MS));
            }
            scheduleTask(failure == null ? 0 : RETRY_DELAY_MS, () -> pollChange(index, read));
        });
    }

    private CompletableFuture<Void> sendRead(int index, Read read, String encoding) {
        HttpRequest request = HttpRequest.newBuilder(
                        config.urls().get(index % config.urls().size()).resolve(read.path()))
                .header("Authorization", "Bearer " + config.token().value())
                .header("Accept-Encoding", encoding)
                .timeout(REQUEST_TIMEOUT)
                .build();
        return clients.get(index % clients.size())
                .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .thenAccept(response -> Verify.verify(
                        response.statusCode() == 200 && decodeBody(response).contains(read.expectedText())))
                .whenComplete((result, failure) -> {
                    if (recording) {
                        (failure == null ? responseCount : failureCount).increment();
                    }
                });
    }

    private static String decodeBody(HttpResponse<byte[]> response) {
        if (!response.headers().allValues("Content-Encoding").contains("gzip")) {
            return new String(response.body(), UTF_8);
        }
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(response.body()))) {
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void scheduleTask(long delayMs, Runnable task) {
        var unused = scheduler.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }

    private static long getTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
