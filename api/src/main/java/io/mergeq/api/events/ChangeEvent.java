package io.mergeq.api.events;

/** A {@link LogEvent} about one change. */
interface ChangeEvent {
    String change();
}
