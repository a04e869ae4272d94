package io.mergeq.verification.log;

/** A property that the checker verifies, with a short {@code id} such as {@code P1}. */
public record Promise(String id, String description) {
    /** The promise that only a workload's ground truth can check. */
    public static final Promise BUILD_MODEL =
            new Promise("builds", "Build results match the ground truth, and no defect reaches the mainline");
}
