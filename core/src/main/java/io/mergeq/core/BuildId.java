package io.mergeq.core;

/** The identifier of a build, assigned in funding order and never reused. */
public record BuildId(long value) {
    @Override
    public String toString() {
        return "b" + value;
    }
}
