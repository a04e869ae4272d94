package io.mergeq.replication;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One node's view of a log that a quorum keeps on disk. Methods are thread-safe and do not wait for other nodes. Futures
 * complete on internal threads, which must not be blocked, and fail with a {@link ReplicationException}.
 *
 * @param <C> the local context that a proposer attaches to an entry and receives back in {@link CommittedEntry}
 */
public interface ReplicatedLog<C> extends AutoCloseable {
    /** The largest entry that {@link #propose} accepts. */
    int MAX_ENTRY_BYTES = 32 << 20;

    /**
     * Appends {@code data} if this node leads in {@code expectedTerm}. Entries are appended in the order of the calls.
     *
     * @return the entry's index, once the entry is committed and the local state machine has applied it
     */
    CompletableFuture<Long> propose(long expectedTerm, byte[] data, C context);

    /** Completes, on any node, once the local state machine has applied every entry committed before this call. */
    CompletableFuture<Void> awaitReadBarrier();

    /**
     * Completes once a quorum has confirmed, after this call, that this node leads in {@code term}, and the local state
     * machine has applied every entry committed before this call.
     */
    CompletableFuture<Void> confirmLeadership(long term);

    /** Returns the id of the node that this one believes to lead, which may be its own. */
    Optional<String> findLeaderId();

    /** Returns the membership at the end of this node's log, or the configured one while that log is empty. */
    Membership getMembership();

    /**
     * Returns a number that rises whenever an operator accepts that committed entries may be lost, or 0 if none has. It is
     * stored outside the log, and every later leader knows it before its election.
     */
    default long getEpoch() {
        return 0;
    }

    /** If the loss of a majority started an epoch after {@code epoch}, returns a time up to which every entry was committed, or 0. */
    default Optional<Long> findLossTimeMs(long epoch) {
        return Optional.empty();
    }

    ReplicationStatus getStatus();

    /** Stops the node. The state machine receives no call after this returns. */
    @Override
    void close();
}
