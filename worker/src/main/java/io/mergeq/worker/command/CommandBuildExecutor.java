package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.api.ApiJson;
import io.mergeq.config.BuildConfig;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.git.Mirror;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.logs.LogChunk;
import io.mergeq.sandbox.Sandbox;
import io.mergeq.worker.BuildExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each build as a shell command in a checkout, on a thread of its own. */
public final class CommandBuildExecutor implements BuildExecutor, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommandBuildExecutor.class);
    private static final long LOG_STORE_TIMEOUT_MS = 10_000;
    private static final long CLOSE_TIMEOUT_MS = 5_000;

    /** After this time without a successful fetch, the build is given up, so that another worker can try. */
    private static final Duration FETCH_RETRY_TIMEOUT = Duration.ofMinutes(2);

    /** Delays the report of an infrastructure error, so that a broken worker does not lose builds in a tight loop. */
    private static final Duration ERROR_BACKOFF = Duration.ofSeconds(3);

    private final EventLoop loop;
    private final Path directory;
    private final BuildLogSink logSink;
    private final ExecutorService buildThreads = Executors.newCachedThreadPool(createThreadFactory("mergeq-build-%d"));
    private final ExecutorService fetchThreads;
    private final BuildRunner runner;

    /** Creates an executor, after killing every build process that an earlier worker on {@code dataDirectory} left. */
    public CommandBuildExecutor(
            EventLoop loop, BuildConfig config, Path dataDirectory, int slotCount, BuildLogSink logSink)
            throws IOException {
        this(loop, config, dataDirectory, slotCount, logSink, FETCH_RETRY_TIMEOUT);
    }

    CommandBuildExecutor(
            EventLoop loop,
            BuildConfig config,
            Path dataDirectory,
            int slotCount,
            BuildLogSink logSink,
            Duration fetchRetryTimeout)
            throws IOException {
        this.loop = loop;
        this.logSink = logSink;
        this.directory =
                Files.createDirectories(dataDirectory.resolve("builds")).toRealPath();
        ProcessMarker marker = ProcessMarker.forWorker(directory);
        marker.killProcesses();
        Sandbox sandbox = Sandbox.open(config.sandbox(), dataDirectory);
        Mirror mirror =
                Mirror.open(dataDirectory.resolve("mirror.git"), config.repositoryUrl(), config.maxReadsPerSecond());
        this.fetchThreads = Executors.newFixedThreadPool(slotCount, createThreadFactory("mergeq-fetch-%d"));
        SlotCaches caches = new SlotCaches(dataDirectory, slotCount);
        this.runner = new BuildRunner(
                config,
                new CommitFetcher(mirror, fetchThreads, new Random(), fetchRetryTimeout),
                mirror,
                new WatchdogClient(buildThreads, config.timeout()),
                buildThreads,
                IntStream.range(0, slotCount)
                        .mapToObj(index -> new Workspace(
                                directory.resolve(Integer.toString(index)),
                                marker.forWorkspace(index),
                                mirror,
                                sandbox,
                                caches,
                                index))
                        .toList());
    }

    @Override
    public RunningBuild startBuild(BuildRequest request, long deadlineMs, Consumer<BuildReport> onStopped) {
        BuildControl control = new BuildControl(loop, deadlineMs);
        loop.handleCompletion(
                CompletableFuture.supplyAsync(() -> runBuild(request, control), buildThreads), onStopped, error -> {
                    throw new IllegalStateException("the thread of build " + request.id() + " failed", error);
                });
        return control;
    }

    /** Kills the builds that still run. */
    @Override
    public void close() {
        buildThreads.shutdownNow();
        fetchThreads.shutdownNow();
        try {
            buildThreads.awaitTermination(CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            fetchThreads.awaitTermination(CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private BuildReport runBuild(BuildRequest request, BuildControl control) {
        try {
            BuildReport report = runLoggedBuild(request, control);
            if (report.result() == BuildResult.LOST) {
                LOGGER.warn("Build {} is lost: {}", request.id(), report.message());
                control.awaitStopRequest(ERROR_BACKOFF);
            }
            return report;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return BuildRunner.createReport(BuildResult.LOST, "the worker is shutting down");
        }
    }

    private BuildReport runLoggedBuild(BuildRequest request, BuildControl control) throws InterruptedException {
        try (BoundedLog log =
                new BoundedLog(directory.resolve(request.id() + ".log"), LogChunk.HEAD_BYTES, LogChunk.TAIL_BYTES)) {
            logSink.openLog(request.id(), offset -> readChunk(log, offset));
            BuildReport report;
            try {
                report = runner.runBuild(request, control, log);
            } catch (IOException | IllegalArgumentException e) {
                report = createErrorReport(e);
            }
            storeLog(request.id(), report, log);
            return report;
        } catch (IOException e) {
            return createErrorReport(e);
        }
    }

    /** Only a failure waits for its log to be stored, so that its author finds the log as soon as the verdict. */
    private void storeLog(BuildId build, BuildReport report, BoundedLog log) {
        log.writeNote(
                ApiJson.formatEnum(report.result()) + (report.message().isEmpty() ? "" : ": " + report.message()));
        CompletableFuture<Void> stored = logSink.storeLog(build, report.result(), readLog(log));
        if (report.result() == BuildResult.FAILED) {
            stored.copy()
                    .completeOnTimeout(null, LOG_STORE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private static byte[] readLog(BoundedLog log) {
        try {
            return log.readContent();
        } catch (IOException e) {
            return formatLostLog(e);
        }
    }

    private static LogChunk readChunk(BoundedLog log, long offset) {
        try {
            return log.readChunk(offset);
        } catch (IOException e) {
            return LogChunk.fromLog(formatLostLog(e), offset, false);
        }
    }

    private static byte[] formatLostLog(IOException error) {
        return ("mergeq: the worker lost this log: " + error.getMessage() + "\n").getBytes(UTF_8);
    }

    private static BuildReport createErrorReport(Exception error) {
        return BuildRunner.createReport(BuildResult.LOST, "cannot run the build: " + error.getMessage());
    }

    private static ThreadFactory createThreadFactory(String nameFormat) {
        return new ThreadFactoryBuilder()
                .setNameFormat(nameFormat)
                .setDaemon(true)
                .build();
    }
}
