package io.mergeq.core.ledger;

/** The identifier of one worker session. A restarted worker opens a new session. */
public record SessionId(String value) {
    /**
     * Stands for every session of the cluster whose backup was restored. No worker renews it, so it expires after one lease
     * and its margin. Nothing is funded until then, because the builds of those sessions may still run.
     */
    public static final SessionId PREVIOUS_EPOCH = new SessionId("previous-epoch");

    @Override
    public String toString() {
        return value;
    }
}
