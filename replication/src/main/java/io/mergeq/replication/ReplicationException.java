package io.mergeq.replication;

/** The failure of a {@link ReplicatedLog} operation. */
public final class ReplicationException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** What the caller may conclude. */
    public enum Reason {
        /** This node does not lead in the expected term. Nothing was appended. */
        NOT_LEADER,
        /** The node is overloaded, starting, stopped or without quorum. Nothing was appended. */
        UNAVAILABLE,
        /** The entry exceeds {@link ReplicatedLog#MAX_ENTRY_BYTES}. Nothing was appended. */
        ENTRY_TOO_LARGE,
        /** The entry may have been appended, and a later leader may commit it. */
        OUTCOME_UNKNOWN
    }

    private final Reason reason;

    public ReplicationException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
