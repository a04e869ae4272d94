package io.mergeq.core.model;

/** How a change competes for slots. Urgency is a control, and overrides it. */
public enum Priority {
    NORMAL,

    /** The change waits outside the dependency graph until the others leave slots for it, so that it blocks no later change. */
    LOW
}
