package io.mergeq.worker.command;

import io.mergeq.api.BuildTests;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.protocol.logs.LogChunk;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Makes the logs of builds available outside the worker. */
public interface BuildLogSink {
    /** Lets users follow the running {@code build} until {@link #storeLog}. {@code reader} returns its log from an offset on. */
    default void openLog(BuildId build, LongFunction<LogChunk> reader) {}

    /** Starts to store {@code content} and {@code tests}, and returns a future that completes normally once they are stored or dropped. */
    CompletableFuture<Void> storeLog(BuildId build, BuildResult result, byte[] content, BuildTests tests);
}
