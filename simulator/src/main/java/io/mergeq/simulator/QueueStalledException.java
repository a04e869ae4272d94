package io.mergeq.simulator;

/** A simulated queue has pending changes and makes no progress. */
public final class QueueStalledException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    QueueStalledException(String message) {
        super(message);
    }
}
