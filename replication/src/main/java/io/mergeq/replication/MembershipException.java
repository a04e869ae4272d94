package io.mergeq.replication;

/** The refusal of a change of the membership. Nothing has changed. */
public final class MembershipException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MembershipException(String message) {
        super(message);
    }
}
