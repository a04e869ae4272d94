package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.util.Utils;
import io.grpc.stub.StreamObserver;
import io.mergeq.protocol.raft.RaftRequest;
import io.mergeq.protocol.raft.RaftResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The client side of one {@code CallInOrder} stream. The first error or timeout ends the stream and fails all its calls,
 * which bounds the data buffered for a paused peer. Request ids belong to the stream, so no state survives a reconnect.
 */
final class OrderedCallStream {
    /** A larger request extends its timeout and those behind it. It would otherwise be sent again without end on a slow link. */
    private static final int MAX_SMALL_REQUEST_BYTES = 1 << 20;

    private static final int MIN_BYTES_PER_MS = 1_000;

    private final Map<Long, CompletableFuture<RaftResponse>> pendingCalls = new ConcurrentHashMap<>();
    private final StreamObserver<RaftRequest> requests;
    private volatile @Nullable Throwable failure;
    private long nextRequestId;

    /** When the requests so far have arrived at the latest, at the slowest supported rate. */
    private long transferEndMs = Long.MIN_VALUE;

    OrderedCallStream(Function<StreamObserver<RaftResponse>, StreamObserver<RaftRequest>> method) {
        requests = method.apply(new ResponseObserver<>(this::completeCall, this::failCalls));
    }

    boolean hasFailed() {
        return failure != null;
    }

    synchronized CompletableFuture<RaftResponse> sendRequest(RaftRequest request, long timeoutMs) {
        long requestId = nextRequestId++;
        CompletableFuture<RaftResponse> call = new CompletableFuture<>();
        // Registering before the check ensures that a concurrent failCalls cannot miss this call.
        pendingCalls.put(requestId, call);
        Throwable earlierFailure = failure;
        if (earlierFailure != null) {
            return CompletableFuture.failedFuture(earlierFailure);
        }
        long nowMs = Utils.monotonicMs();
        transferEndMs = Math.max(transferEndMs, nowMs)
                + Math.max(0, request.getSerializedSize() - MAX_SMALL_REQUEST_BYTES) / MIN_BYTES_PER_MS;
        requests.onNext(request.toBuilder().setRequestId(requestId).build());
        return call.orTimeout(transferEndMs - nowMs + timeoutMs, TimeUnit.MILLISECONDS)
                .whenComplete((response, error) -> {
                    if (error instanceof TimeoutException) {
                        cancelStream(error);
                    }
                });
    }

    synchronized void cancelStream(Throwable cause) {
        if (failure == null) {
            failCalls(cause);
            requests.onError(cause);
        }
    }

    private void completeCall(RaftResponse response) {
        CompletableFuture<RaftResponse> call = pendingCalls.remove(response.getRequestId());
        if (call != null) {
            call.complete(response);
        }
    }

    private void failCalls(Throwable cause) {
        failure = cause;
        pendingCalls.values().forEach(call -> call.completeExceptionally(cause));
    }
}
