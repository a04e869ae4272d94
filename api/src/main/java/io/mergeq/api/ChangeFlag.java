package io.mergeq.api;

/** A property of a pending change by which a search can filter. */
public enum ChangeFlag {
    /** The change is urgent, or was moved ahead as a stack ancestor of an urgent one. */
    URGENT,
    HELD
}
