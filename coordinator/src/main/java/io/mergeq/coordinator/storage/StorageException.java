package io.mergeq.coordinator.storage;

/** The store could not read or write its files, or is closed. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    StorageException(String message) {
        super(message);
    }

    StorageException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
