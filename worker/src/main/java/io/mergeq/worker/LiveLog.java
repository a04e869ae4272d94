package io.mergeq.worker;

import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.BuildLogProto.LiveLogMessage;
import io.mergeq.protocol.logs.BuildLogProto.LiveLogRequest;
import io.mergeq.protocol.logs.LiveLogServiceGrpc;
import io.mergeq.protocol.logs.LogChunk;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers the coordinators' requests for the log of one running build, on a stream to each. Thread-safe. */
final class LiveLog {
    private static final Executor RETRY_EXECUTOR =
            CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, Runnable::run);

    private final BuildId build;
    private final LongFunction<LogChunk> reader;
    private final Context.CancellableContext streams = Context.ROOT.withCancellation();
    private byte @Nullable [] finalContent;

    LiveLog(BuildId build, LongFunction<LogChunk> reader) {
        this.build = build;
        this.reader = reader;
    }

    /** Keeps a stream open on {@code channel} until {@link #closeStreams}. */
    void openStream(ManagedChannel channel) {
        if (!streams.isCancelled() && !channel.isShutdown()) {
            streams.run(new LogStream(channel)::startCall);
        }
    }

    /** Serves {@code content} from now on. The reader is no longer called once this method has returned. */
    synchronized void setFinalContent(byte[] content) {
        finalContent = content;
    }

    void closeStreams() {
        streams.close();
    }

    private synchronized LiveLogMessage readChunk(long offset) {
        LogChunk chunk = finalContent == null ? reader.apply(offset) : LogChunk.fromLog(finalContent, offset, true);
        return LiveLogMessage.newBuilder()
                .setChunk(LiveLogMessage.Chunk.newBuilder()
                        .setContent(chunk.content())
                        .setNextOffset(chunk.nextOffset())
                        .setComplete(chunk.complete()))
                .build();
    }

    private final class LogStream implements StreamObserver<LiveLogRequest> {
        private final ManagedChannel channel;
        private @Nullable StreamObserver<LiveLogMessage> messages;

        LogStream(ManagedChannel channel) {
            this.channel = channel;
        }

        synchronized void startCall() {
            messages = LiveLogServiceGrpc.newStub(channel).serveLog(this);
            messages.onNext(
                    LiveLogMessage.newBuilder().setBuildId(build.value()).build());
        }

        @Override
        public synchronized void onNext(LiveLogRequest request) {
            Objects.requireNonNull(messages).onNext(readChunk(request.getOffset()));
        }

        @Override
        public void onError(Throwable error) {
            RETRY_EXECUTOR.execute(() -> openStream(channel));
        }

        @Override
        public void onCompleted() {}
    }
}
