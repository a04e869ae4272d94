package io.mergeq.core.state;

/** The conclusions of a state machine that weighs the evidence for a failure itself, as it does up to rules version 4. */
public interface LegacyFailureView {
    FailureConfirmation getConfirmation(PendingChange change);

    /** Returns whether one more evaluation of {@code change}, which has dependencies, could have an effect under rules version 2. */
    boolean awaitsEvaluation(PendingChange change);
}
