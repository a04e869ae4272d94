package io.mergeq.replication.raft;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.function.Consumer;

/** Passes each response of a gRPC call to {@code onResponse}, and the end of the call, normal or not, to {@code onEnd}. */
record ResponseObserver<R>(Consumer<R> onResponse, Consumer<Throwable> onEnd) implements StreamObserver<R> {
    @Override
    public void onNext(R response) {
        onResponse.accept(response);
    }

    @Override
    public void onError(Throwable cause) {
        onEnd.accept(cause);
    }

    @Override
    public void onCompleted() {
        onEnd.accept(new IOException("the peer ended the call"));
    }
}
