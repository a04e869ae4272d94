package io.mergeq.coordinator.http;

import jakarta.servlet.http.HttpServletResponse;
import java.util.concurrent.CompletableFuture;

/** A response that is written on another thread, outside the limit on requests in flight. */
interface StreamingResponse {
    /** Starts writing, or throws to refuse the request. The response ends when the future completes. */
    CompletableFuture<Void> startStream(HttpServletResponse response);
}
