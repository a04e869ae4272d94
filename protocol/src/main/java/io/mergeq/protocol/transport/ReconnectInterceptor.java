package io.mergeq.protocol.transport;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Lets a call on a disconnected channel trigger a connection attempt, because gRPC's own backoff grows to 120 s. */
final class ReconnectInterceptor implements ClientInterceptor {
    private static final long MIN_RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private volatile @Nullable ManagedChannel channel;
    private volatile long lastReconnectNanos = System.nanoTime();

    void setChannel(ManagedChannel channel) {
        this.channel = channel;
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        ManagedChannel current = channel;
        if (current != null
                && current.getState(false) == ConnectivityState.TRANSIENT_FAILURE
                && System.nanoTime() - lastReconnectNanos >= MIN_RECONNECT_INTERVAL_NANOS) {
            lastReconnectNanos = System.nanoTime();
            current.resetConnectBackoff();
        }
        return next.newCall(method, options);
    }
}
