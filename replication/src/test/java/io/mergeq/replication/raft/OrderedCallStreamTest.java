package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergeq.protocol.raft.RaftRequest;
import io.mergeq.protocol.raft.RaftResponse;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OrderedCallStreamTest {
    @Test
    void largeRequestExtendsItsTimeoutAndThoseBehindIt() {
        OrderedCallStream stream = createSilentStream();
        RaftRequest smallRequest = RaftRequest.getDefaultInstance();
        RaftRequest largeRequest = RaftRequest.newBuilder()
                .setPayload(ByteString.copyFrom(new byte[48 << 20]))
                .build();
        CompletableFuture<RaftResponse> large = stream.sendRequest(largeRequest, 1);
        CompletableFuture<RaftResponse> following = stream.sendRequest(smallRequest, 1);

        // One thread runs all timeouts in their order.
        assertThat(TestCluster.awaitSuccess(createSilentStream().sendRequest(smallRequest, 20)))
                .isFalse();

        assertThat(large).isNotDone();
        assertThat(following).isNotDone();
        stream.cancelStream(new CancellationException());
    }

    private static OrderedCallStream createSilentStream() {
        return new OrderedCallStream(responses -> new ResponseObserver<RaftRequest>(request -> {}, error -> {}));
    }
}
