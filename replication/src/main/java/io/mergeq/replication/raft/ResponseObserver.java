package io.mergeq.replication.raft;

import io.grpc.stub.StreamObserver;
import io.mergeq.protocol.raft.RaftResponse;
import java.io.IOException;
import java.util.function.Consumer;

/** Passes each response of a gRPC call to {@code onResponse}, and the end of the call, normal or not, to {@code onEnd}. */
record ResponseObserver(Consumer<RaftResponse> onResponse, Consumer<Throwable> onEnd)
        implements StreamObserver<RaftResponse> {
    @Override
    public void onNext(RaftResponse response) {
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
