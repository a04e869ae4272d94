package io.mergeq.protocol.storage;

/** Stored data is corrupt, or has a format that this release cannot read. */
public final class StoredFormatException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public StoredFormatException(String message) {
        super(message);
    }

    public StoredFormatException(String message, Throwable cause) {
        super(message, cause);
    }
}
