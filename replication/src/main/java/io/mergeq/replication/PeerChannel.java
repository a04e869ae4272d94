package io.mergeq.replication;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** The channel to one peer, whose address may be unknown at first and may change. Thread-safe. */
final class PeerChannel extends Channel {
    private final String peerId;
    private volatile @Nullable ManagedChannel delegate;

    PeerChannel(String peerId) {
        this.peerId = peerId;
    }

    boolean hasAddress() {
        return delegate != null;
    }

    /** Closes the current connection. Later calls use {@code replacement}, or fail if it is null. */
    synchronized void replaceDelegate(@Nullable ManagedChannel replacement) {
        ManagedChannel previous = delegate;
        delegate = replacement;
        if (previous != null) {
            previous.shutdownNow();
        }
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        Channel current = delegate;
        return current == null ? new FailingCall<>() : current.newCall(method, options);
    }

    @Override
    public String authority() {
        return peerId;
    }

    private final class FailingCall<Q, R> extends ClientCall<Q, R> {
        @Override
        public void start(ClientCall.Listener<R> listener, Metadata headers) {
            listener.onClose(Status.UNAVAILABLE.withDescription(peerId + " has no known address"), new Metadata());
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void cancel(@Nullable String message, @Nullable Throwable cause) {}

        @Override
        public void halfClose() {}

        @Override
        public void sendMessage(Q message) {}
    }
}
