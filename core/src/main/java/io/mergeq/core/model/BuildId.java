package io.mergeq.core.model;

/** The identifier of a build, assigned in funding order and never reused. */
public record BuildId(long value) {
    /** Stands for the build of a change that was found on the mainline without a passed build on record. */
    public static final BuildId UNKNOWN = new BuildId(0);

    @Override
    public String toString() {
        return "b" + value;
    }

    /** Returns whether this build was funded after {@code other}. */
    public boolean isAfter(BuildId other) {
        return value > other.value;
    }
}
