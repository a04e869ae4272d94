package io.mergeq.coordinator.http;

import java.util.concurrent.CompletableFuture;

/** A small response for which a request waits without a thread or a permit. {@code body} must complete within a bounded time. */
record DeferredResponse(CompletableFuture<?> body) {}
