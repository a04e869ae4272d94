package io.mergeq.core.model;

/** The client-chosen identifier of a change. */
public record ChangeId(String value) {
    /** The head of a {@link BuildKind#MAINLINE_CHECK}. From rules version 4 on a change may have this id too, so only its kind identifies a check. */
    public static final ChangeId MAINLINE = new ChangeId("(mainline)");

    @Override
    public String toString() {
        return value;
    }
}
