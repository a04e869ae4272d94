package io.mergeq.api;

/** How a change competes for slots. */
public enum ChangePriority {
    NORMAL,

    /** The change uses the slots that others leave, and a minimum share. Later changes may land before it. */
    LOW;

    @Override
    public String toString() {
        return ApiJson.formatEnum(this);
    }
}
