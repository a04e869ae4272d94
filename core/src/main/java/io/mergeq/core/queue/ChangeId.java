package io.mergeq.core.queue;

import io.mergeq.core.ledger.BuildKind;

/** The client-chosen identifier of a change. */
public record ChangeId(String value) {
    /** The head of a {@link BuildKind#MAINLINE_CHECK}. No client may choose this id. */
    public static final ChangeId MAINLINE = new ChangeId("(mainline)");

    @Override
    public String toString() {
        return value;
    }
}
