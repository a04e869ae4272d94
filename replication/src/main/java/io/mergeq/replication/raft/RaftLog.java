package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.util.Utils;
import io.mergeq.replication.ManagedLog;
import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipService;
import io.mergeq.replication.Remotes;
import io.mergeq.replication.ReplicatedLog;
import io.mergeq.replication.ReplicationException;
import io.mergeq.replication.ReplicationException.Reason;
import io.mergeq.replication.ReplicationStatus;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;

/** The {@link ReplicatedLog} on SOFAJRaft. */
final class RaftLog<C> implements ManagedLog<C> {
    private static final int MAX_PENDING_BYTES = 4 * MAX_ENTRY_BYTES;

    private final RaftNode node;
    private final ReadBarrier readBarrier;
    private final ReadProbe readProbe;
    private final IncarnationTable incarnations;
    private final MembershipService members;
    private final PeriodicTasks tasks;
    private final RemoteProber prober;
    private final LogEndFile logEnd;
    private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);

    RaftLog(
            RaftNode node,
            ReadBarrier readBarrier,
            ReadProbe readProbe,
            IncarnationTable incarnations,
            MembershipService members,
            PeriodicTasks tasks,
            RemoteProber prober,
            LogEndFile logEnd) {
        this.prober = prober;
        this.logEnd = logEnd;
        this.node = node;
        this.readBarrier = readBarrier;
        this.readProbe = readProbe;
        this.incarnations = incarnations;
        this.members = members;
        this.tasks = tasks;
    }

    @Override
    public CompletableFuture<Long> propose(long expectedTerm, byte[] data, C context) {
        int byteCount = data.length;
        if (byteCount > MAX_ENTRY_BYTES) {
            return CompletableFuture.failedFuture(new ReplicationException(
                    Reason.ENTRY_TOO_LARGE, "entry has " + byteCount + " bytes; the limit is " + MAX_ENTRY_BYTES));
        }
        if (!node.isLeaderInTerm(expectedTerm)) {
            return CompletableFuture.failedFuture(createNotLeaderError(expectedTerm));
        }
        if (node.areProposalsPaused(expectedTerm)) {
            return CompletableFuture.failedFuture(
                    new ReplicationException(Reason.NOT_LEADER, "this node is transferring the leadership"));
        }
        if (!pendingBytes.tryAcquire(byteCount)) {
            return CompletableFuture.failedFuture(new ReplicationException(
                    Reason.UNAVAILABLE, "uncommitted entries would exceed " + MAX_PENDING_BYTES + " bytes"));
        }
        PendingEntry<C> proposal = new PendingEntry<>(context, new CompletableFuture<>());
        try {
            node.apply(new Task(ByteBuffer.wrap(data), proposal, expectedTerm));
        } catch (IllegalStateException e) {
            proposal.run(new Status(RaftError.ENODESHUTDOWN, "the node is stopping"));
        }
        return unwrapFailure(proposal.result().whenComplete((index, error) -> pendingBytes.release(byteCount)));
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return unwrapFailure(readBarrier.awaitCommittedEntries());
    }

    @Override
    public CompletableFuture<Void> confirmLeadership(long term) {
        if (!node.isLeaderInTerm(term)) {
            return CompletableFuture.failedFuture(createNotLeaderError(term));
        }
        // A node that leads in one term both before and after the read has served the read itself.
        return unwrapFailure(readBarrier.awaitCommittedEntries().thenRun(() -> {
            if (!node.isLeaderInTerm(term)) {
                throw createNotLeaderError(term);
            }
        }));
    }

    @Override
    public Optional<String> findLeaderId() {
        return node.findLeaderId();
    }

    @Override
    public MembershipService getMembershipService() {
        return members;
    }

    @Override
    public void setRemotes(Remotes remotes) {
        prober.setRemotes(remotes);
    }

    @Override
    public Membership getMembership() {
        return node.getMembership();
    }

    @Override
    public long getEpoch() {
        return incarnations.getEpoch();
    }

    @Override
    public Optional<Long> findLossTimeMs(long epoch) {
        return incarnations.findLossTimeMs(epoch);
    }

    @Override
    public ReplicationStatus getStatus() {
        ReplicationStatus status = node.getStatus();
        return readProbe.isFailing() ? status.withoutReadiness() : status;
    }

    @Override
    public void close() {
        tasks.close();
        prober.close();
        node.shutdown();
        try {
            node.join();
            Utils.closeQuietly(logEnd);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static ReplicationException createNotLeaderError(long term) {
        return new ReplicationException(Reason.NOT_LEADER, "this node is not the leader in term " + term);
    }

    /** Returns a future whose callbacks receive the {@link ReplicationException} itself. */
    private static <T> CompletableFuture<T> unwrapFailure(CompletableFuture<T> source) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = source.whenComplete((value, error) -> {
            if (error == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(error instanceof CompletionException ? error.getCause() : error);
            }
        });
        return result;
    }
}
