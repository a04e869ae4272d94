package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.error.RaftError;
import io.mergeq.replication.ReplicatedLog;
import io.mergeq.replication.ReplicationException;
import io.mergeq.replication.ReplicationException.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Linearizable reads through Raft's read index, subject to the restart gate. */
final class ReadBarrier {
    private static final int READ_TIMEOUT_MS = 2000;

    private final RaftNode node;
    private final RestartGate gate;

    ReadBarrier(RaftNode node, RestartGate gate) {
        this.node = node;
        this.gate = gate;
    }

    /** See {@link ReplicatedLog#awaitReadBarrier}.  */
    CompletableFuture<Void> awaitCommittedEntries() {
        CompletableFuture<Status> result = new CompletableFuture<>();
        try {
            checkAvailability();
            node.readIndex(new byte[0], new ReadIndexClosure(/* timeoutMs= */ -1) {
                @Override
                public void run(Status status, long index, byte[] context) {
                    result.complete(status);
                }
            });
        } catch (ReplicationException e) {
            return CompletableFuture.failedFuture(e);
        } catch (IllegalStateException e) {
            result.complete(new Status(RaftError.ENODESHUTDOWN, "the node is stopping"));
        }
        return result.completeOnTimeout(
                        new Status(RaftError.ETIMEDOUT.getNumber(), "timeout"), READ_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .thenAccept(status -> {
                    if (!status.isOk()) {
                        throw new ReplicationException(
                                Reason.UNAVAILABLE, "no quorum confirmed the read: " + status.getErrorMsg());
                    }
                });
    }

    private void checkAvailability() {
        if (!node.getNodeState().isActive()) {
            throw new ReplicationException(Reason.UNAVAILABLE, "the node has stopped");
        }
        if (!gate.hasBound()) {
            throw new ReplicationException(
                    Reason.UNAVAILABLE, "the node is waiting for peers " + gate.getAwaitedPeerIds());
        }
        if (!gate.hasPassed() && !gate.hasCaughtUp(node.getPeerState().logPosition())) {
            throw new ReplicationException(Reason.UNAVAILABLE, "the node's log is behind its peers' logs");
        }
    }
}
