package io.mergeq.coordinator.logs;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.BuildLogProto.LiveLogMessage;
import io.mergeq.protocol.logs.BuildLogProto.LiveLogRequest;
import io.mergeq.protocol.logs.LiveLogServiceGrpc;
import io.mergeq.protocol.logs.LogChunk;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the logs of running builds from their workers, which keep a stream open for each. It stores no log. */
final class LiveLogEndpoint extends LiveLogServiceGrpc.LiveLogServiceImplBase {
    private static final long READ_TIMEOUT_MS = 1_000;

    private final BuildOwnership ownership;
    private final Map<BuildId, LogStream> streams = new ConcurrentHashMap<>();

    LiveLogEndpoint(BuildOwnership ownership) {
        this.ownership = ownership;
    }

    @Override
    public StreamObserver<LiveLogMessage> serveLog(StreamObserver<LiveLogRequest> requests) {
        // Without a cancel handler, gRPC throws from onNext once the worker has disconnected.
        ((ServerCallStreamObserver<LiveLogRequest>) requests).setOnCancelHandler(() -> {});
        return new LogStream(requests);
    }

    /** Blocks for a second at most, and returns nothing unless the worker of {@code build} answers. */
    Optional<LogChunk> findChunk(BuildId build, long offset) {
        return Optional.ofNullable(streams.get(build))
                .flatMap(stream -> stream.requestChunk(offset).join());
    }

    private final class LogStream implements StreamObserver<LiveLogMessage> {
        private final StreamObserver<LiveLogRequest> requests;
        private final Queue<CompletableFuture<Optional<LogChunk>>> unansweredReads = new ArrayDeque<>();
        private @Nullable BuildId build;

        LogStream(StreamObserver<LiveLogRequest> requests) {
            this.requests = requests;
        }

        synchronized CompletableFuture<Optional<LogChunk>> requestChunk(long offset) {
            // After a timeout, no reader waits for this worker until it answers again.
            if (unansweredReads.stream().anyMatch(CompletableFuture::isDone)) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            CompletableFuture<Optional<LogChunk>> read = new CompletableFuture<>();
            unansweredReads.add(read);
            requests.onNext(LiveLogRequest.newBuilder().setOffset(offset).build());
            return read.completeOnTimeout(Optional.empty(), READ_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }

        @Override
        public synchronized void onNext(LiveLogMessage message) {
            if (build == null) {
                build = new BuildId(message.getBuildId());
                registerStream(build);
            } else if (!unansweredReads.isEmpty()) {
                LiveLogMessage.Chunk chunk = message.getChunk();
                unansweredReads
                        .remove()
                        .complete(Optional.of(
                                new LogChunk(chunk.getContent(), chunk.getNextOffset(), chunk.getComplete())));
            }
        }

        @Override
        public void onError(Throwable error) {
            unregisterStream();
        }

        @Override
        public void onCompleted() {
            unregisterStream();
        }

        private void registerStream(BuildId id) {
            try {
                if (ownership.findCallerRelation(id) == BuildOwnership.Relation.OWNS_RUNNING_BUILD) {
                    streams.put(id, this);
                } else {
                    requests.onCompleted();
                }
            } catch (StatusRuntimeException e) {
                requests.onError(e);
            }
        }

        private synchronized void unregisterStream() {
            if (build != null) {
                streams.remove(build, this);
            }
            unansweredReads.forEach(read -> read.complete(Optional.empty()));
        }
    }
}
