package io.mergeq.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import io.mergeq.api.ApiJson;
import io.mergeq.api.BuildTests;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.protocol.logs.BuildLogProto;
import io.mergeq.protocol.logs.LogChunk;
import io.mergeq.protocol.logs.LogCompression;
import io.mergeq.protocol.logs.LogUploadServiceGrpc;
import io.mergeq.worker.command.BuildLogSink;
import java.io.Closeable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each build log, with its test reports, to every coordinator. A log counts as stored once a majority has it; until then, failed calls are
 * repeated. A log is dropped after the last attempt, or if too many bytes await their upload.
 */
final class LogUploader implements BuildLogSink, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogUploader.class);
    private static final int MAX_PENDING_BYTES = 32 << 20;
    private static final int MAX_ATTEMPT_COUNT = 300;
    private static final long CALL_TIMEOUT_MS = 10_000;
    private static final Executor RETRY_EXECUTOR =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

    private final List<ManagedChannel> channels;
    private final Map<BuildId, LiveLog> liveLogs = new ConcurrentHashMap<>();
    private final Semaphore freeBytes = new Semaphore(MAX_PENDING_BYTES);

    /** Creates an uploader that owns {@code channels}, one for each coordinator. */
    LogUploader(List<ManagedChannel> channels) {
        this.channels = channels;
    }

    @Override
    public void openLog(BuildId build, LongFunction<LogChunk> reader) {
        LiveLog liveLog = new LiveLog(build, reader);
        liveLogs.put(build, liveLog);
        channels.forEach(liveLog::openStream);
    }

    @Override
    public CompletableFuture<Void> storeLog(BuildId build, BuildResult result, byte[] content, BuildTests tests) {
        LiveLog liveLog = Objects.requireNonNull(liveLogs.remove(build));
        liveLog.setFinalContent(content);
        return uploadLog(build, result, content, tests).thenRun(liveLog::closeStreams);
    }

    private CompletableFuture<Void> uploadLog(BuildId build, BuildResult result, byte[] content, BuildTests tests) {
        BuildLogProto.StoreLogRequest request = BuildLogProto.StoreLogRequest.newBuilder()
                .setBuildId(build.value())
                .setBuildFailed(result == BuildResult.FAILED)
                .setGzipContent(LogCompression.compressLog(content))
                .setGzipTests(
                        tests.equals(BuildTests.EMPTY)
                                ? ByteString.EMPTY
                                : LogCompression.compressLog(
                                        ApiJson.formatJson(tests).getBytes(UTF_8)))
                .build();
        if (!freeBytes.tryAcquire(request.getSerializedSize())) {
            LOGGER.warn("Dropping the log of build {}: pending uploads exceed {} bytes", build, MAX_PENDING_BYTES);
            return CompletableFuture.completedFuture(null);
        }
        Upload upload = new Upload(request);
        channels.forEach(channel -> upload.sendRequest(channel, 1));
        return upload.completion.thenRun(() -> freeBytes.release(request.getSerializedSize()));
    }

    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
    }

    private final class Upload {
        private final BuildLogProto.StoreLogRequest request;
        private final CompletableFuture<Void> completion = new CompletableFuture<>();
        private final AtomicInteger copyCount = new AtomicInteger();

        Upload(BuildLogProto.StoreLogRequest request) {
            this.request = request;
        }

        void sendRequest(ManagedChannel channel, int attempt) {
            LogUploadServiceGrpc.newStub(channel)
                    .withDeadlineAfter(CALL_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .storeLog(request, new StreamObserver<>() {
                        @Override
                        public void onNext(BuildLogProto.StoreLogResponse response) {
                            if (copyCount.incrementAndGet() > channels.size() / 2) {
                                completion.complete(null);
                            }
                        }

                        @Override
                        public void onError(Throwable error) {
                            if (attempt < MAX_ATTEMPT_COUNT && !completion.isDone() && !channel.isShutdown()) {
                                RETRY_EXECUTOR.execute(() -> sendRequest(channel, attempt + 1));
                            } else if (completion.complete(null)) {
                                LOGGER.warn(
                                        "No majority stored the log of build {}: {}",
                                        new BuildId(request.getBuildId()),
                                        error.getMessage());
                            }
                        }

                        @Override
                        public void onCompleted() {}
                    });
        }
    }
}
