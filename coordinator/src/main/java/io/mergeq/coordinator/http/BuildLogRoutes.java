package io.mergeq.coordinator.http;

import io.javalin.http.Context;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BuildLog;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.protocol.logs.LogChunk;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Reads the log of one build. A request waits for a thread without holding any of the log, so the threads bound the heap.
 * Large responses have their own threads, so that their slow clients delay no follower that is up to date.
 */
final class BuildLogRoutes implements AutoCloseable {
    private static final int SMALL_RESPONSE_THREAD_COUNT = 64;
    private static final int LARGE_RESPONSE_THREAD_COUNT = 16;

    /** The client of a read that has waited longer has probably given up. */
    private static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(20);

    private final BuildLogReader logs;
    private final RequestLimit reads = new RequestLimit(ApiLimits.MAX_LOG_READS_IN_FLIGHT, "reads of logs");
    private final ExecutorService smallResponseThreads = createThreadPool(SMALL_RESPONSE_THREAD_COUNT);
    private final ExecutorService largeResponseThreads = createThreadPool(LARGE_RESPONSE_THREAD_COUNT);

    private record LogRead(Context context, BuildId build, long offset, long startNanos) {}

    BuildLogRoutes(BuildLogReader logs) {
        this.logs = logs;
    }

    void registerRoutes(ApiRouter router) {
        router.addAsyncGet(
                "/v1/builds/{id}/log",
                (call, context) -> reads.runWithPermit(() -> {
                    BuildId build = call.getBuildId();
                    call.checkParameters("offset");
                    long offset = call.getLongParameter("offset", 0, 0, Long.MAX_VALUE);
                    return serveRead(new LogRead(context, build, offset, System.nanoTime()));
                }));
    }

    @Override
    public void close() {
        smallResponseThreads.shutdownNow();
        largeResponseThreads.shutdownNow();
    }

    /** A read from the start is presumed large. Any other that turns out to be large is repeated on the other threads. */
    private CompletableFuture<Void> serveRead(LogRead read) {
        CompletableFuture<Boolean> isServed = read.offset() == 0
                ? CompletableFuture.completedFuture(false)
                : CompletableFuture.supplyAsync(() -> tryServeSmallChunk(read), smallResponseThreads);
        return isServed.thenCompose(served -> served
                ? CompletableFuture.allOf()
                : CompletableFuture.runAsync(() -> writeChunk(read, readChunk(read)), largeResponseThreads));
    }

    private boolean tryServeSmallChunk(LogRead read) {
        LogChunk chunk = readChunk(read);
        if (chunk.content().size() > ReadExecutor.MAX_SMALL_RESPONSE_BYTES) {
            return false;
        }
        writeChunk(read, chunk);
        return true;
    }

    private LogChunk readChunk(LogRead read) {
        ReadExecutor.checkQueueTime(read.startNanos(), MAX_QUEUE_TIME);
        try {
            return logs.findLog(read.build(), read.offset())
                    .orElseThrow(
                            () -> new ApiException(
                                    ErrorCode.NOT_FOUND,
                                    "build " + read.build()
                                            + " has no log: it has not started, is simulated or was lost with its worker, or its log has expired"));
        } catch (IOException e) {
            throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }

    private static void writeChunk(LogRead read, LogChunk chunk) {
        Context context = read.context();
        Responses.writeJson(
                context,
                new BuildLog(
                        read.build().toString(), chunk.content().toStringUtf8(), chunk.nextOffset(), chunk.complete()));
        try {
            Objects.requireNonNull(context.resultInputStream()).transferTo(context.outputStream());
        } catch (IOException e) {
            LoggerFactory.getLogger(BuildLogRoutes.class).debug("The client closed the connection during a log", e);
        }
        // The response must not stay in the heap once this thread is free.
        context.result(new byte[0]);
    }

    private static ExecutorService createThreadPool(int threadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                task -> new Thread(task, "http-log"));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
