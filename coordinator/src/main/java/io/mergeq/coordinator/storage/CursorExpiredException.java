package io.mergeq.coordinator.storage;

/** The event after a cursor is no longer retained. */
public final class CursorExpiredException extends Exception {
    private static final long serialVersionUID = 1L;

    private final long oldestSequence;

    public CursorExpiredException(long afterSequence, long oldestSequence) {
        this(
                "cursor " + afterSequence + " has expired: the oldest retained event has sequence " + oldestSequence,
                oldestSequence);
    }

    CursorExpiredException(String message, long oldestSequence) {
        super(message);
        this.oldestSequence = oldestSequence;
    }

    public long getOldestSequence() {
        return oldestSequence;
    }
}
