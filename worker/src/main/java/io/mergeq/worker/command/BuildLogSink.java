package io.mergeq.worker.command;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Makes the logs of builds available outside the worker. */
public interface BuildLogSink {
    /** Lets users follow the running {@code build} until {@link #storeLog}. {@code reader} returns its log so far. */
    default void openLog(BuildId build, Supplier<byte[]> reader) {}

    /** Starts to store {@code content}, and returns a future that completes normally once it is stored or dropped. */
    CompletableFuture<Void> storeLog(BuildId build, BuildResult result, byte[] content);
}
