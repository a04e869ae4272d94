package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import io.mergeq.replication.ReplicationException;
import io.mergeq.replication.ReplicationException.Reason;
import java.util.concurrent.CompletableFuture;

/** A local entry on its way to the state machine. SOFAJRaft runs it only on failure. */
record PendingEntry<C>(C context, CompletableFuture<Long> result) implements Closure {
    @Override
    public void run(Status status) {
        // EPERM is reported both before an append and after one, so only EBUSY proves that nothing was appended.
        Reason reason = status.getRaftError() == RaftError.EBUSY ? Reason.UNAVAILABLE : Reason.OUTCOME_UNKNOWN;
        result.completeExceptionally(new ReplicationException(reason, "proposal failed: " + status.getErrorMsg()));
    }
}
