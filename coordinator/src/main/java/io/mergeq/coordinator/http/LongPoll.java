package io.mergeq.coordinator.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A response that is delayed without holding a thread.
 *
 * @param trigger starts the wait; its future must complete within a bounded time
 * @param response computes the body, or a future of it, after the wait
 */
record LongPoll(Supplier<CompletableFuture<Void>> trigger, Supplier<Object> response) {}
