package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.google.protobuf.Message;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Passes the first response of a SOFAJRaft handler to a consumer. */
final class Reply extends RpcRequestClosure {
    private final Consumer<Message> responder;
    private final AtomicBoolean sent = new AtomicBoolean();

    Reply(Consumer<Message> responder) {
        super(null);
        this.responder = responder;
    }

    @Override
    public void sendResponse(Message response) {
        if (sent.compareAndSet(false, true)) {
            responder.accept(response);
        }
    }
}
