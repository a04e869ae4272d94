package io.mergeq.core;

/** The client-chosen identifier of a change. */
public record ChangeId(String value) {
    @Override
    public String toString() {
        return value;
    }
}
