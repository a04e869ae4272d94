package io.mergeq.worker.command;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildResult;
import java.util.concurrent.CompletableFuture;

/** Stores the logs of finished builds outside the worker. */
public interface BuildLogSink {
    /** Starts to store {@code content}, and returns a future that completes normally once it is stored or dropped. */
    CompletableFuture<Void> storeLog(BuildId build, BuildResult result, byte[] content);
}
