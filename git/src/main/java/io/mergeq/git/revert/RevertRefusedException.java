package io.mergeq.git.revert;

import io.mergeq.core.model.ChangeId;

/** A change has no exact revert, and a retry would not help. */
public final class RevertRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** {@code problem} continues "change ID". */
    public RevertRefusedException(ChangeId id, String problem) {
        super("change " + id + " " + problem);
    }
}
