package io.mergeq.core.model;

/** How a build ended. */
public enum BuildResult {
    PASSED,
    /** The build failed or timed out. */
    FAILED,
    /** The build stopped, or will never start, after a cancel request. */
    CANCELLED,
    /** The worker session ended or hit an infrastructure error. This is no evidence about the change. */
    LOST;

    /** Returns whether the result is evidence about the changes in the build's tree. */
    public boolean isConclusive() {
        return this == PASSED || this == FAILED;
    }
}
