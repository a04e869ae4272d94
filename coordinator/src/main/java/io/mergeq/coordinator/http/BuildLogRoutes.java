package io.mergeq.coordinator.http;

import io.javalin.http.Context;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BuildLog;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.LogChunk;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Reads the log of one build. A request waits for a thread without holding any of the log. */
final class BuildLogRoutes implements AutoCloseable {
    private static final int THREAD_COUNT = 64;

    /** The client of a read that has waited longer has probably given up. */
    private static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(20);

    private final BuildLogReader logs;
    private final RequestLimit reads = new RequestLimit(ApiLimits.MAX_LOG_READS_IN_FLIGHT, "reads of logs");
    private final ExecutorService readThreads = createThreadPool(THREAD_COUNT);
    private final ReadExecutor responses;
    private final QueueAccess access;

    private record LogRead(ApiCall call, Context context, BuildId build, long offset, long startNanos) {}

    BuildLogRoutes(BuildLogReader logs, ReadExecutor responses, QueueAccess access) {
        this.access = access;
        this.logs = logs;
        this.responses = responses;
    }

    void registerRoutes(ApiRouter router) {
        router.addAsyncGet(
                "/v1/builds/{id}/log",
                (call, context) -> reads.runWithPermit(() -> {
                    BuildId build = call.getBuildId();
                    long offset = call.getLongParameter("offset", 0, 0, Long.MAX_VALUE);
                    return serveRead(new LogRead(call, context, build, offset, System.nanoTime()));
                }),
                "offset");
    }

    @Override
    public void close() {
        readThreads.shutdownNow();
    }

    private CompletableFuture<Void> serveRead(LogRead read) {
        return CompletableFuture.completedFuture(read)
                .thenComposeAsync(started -> writeChunk(started, readChunk(started)), readThreads);
    }

    private LogChunk readChunk(LogRead read) {
        ReadExecutor.checkQueueTime(read.startNanos(), MAX_QUEUE_TIME);
        try {
            // The build of a log that was found is known, so the check follows the read.
            return logs.findLog(read.build(), read.offset())
                    .filter(chunk -> access.isBuildReadable(read.call(), read.build()))
                    .orElseThrow(
                            () -> new ApiException(
                                    ErrorCode.NOT_FOUND,
                                    "build " + read.build()
                                            + " has no log: it has not started, is simulated, runs on the team's CI or was lost with its worker, or its log has expired"));
        } catch (IOException e) {
            throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<Void> writeChunk(LogRead read, LogChunk chunk) {
        BuildLog log = new BuildLog(
                read.build().toString(), chunk.content().toStringUtf8(), chunk.nextOffset(), chunk.complete());
        return responses.writeBody(read.context(), Responses.encodeJson(log));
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
