package io.mergeq.coordinator.shadow;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.VerdictRules;
import org.jspecify.annotations.Nullable;

/**
 * One change that was made from a merge, at one time.
 *
 * @param failsOnBrokenMainline whether its builds fail while the mainline is broken, so that it gets no verdict
 * @param verdict null while it is pending or held
 */
record Attempt(
        Submission submission,
        long sequence,
        boolean urgent,
        boolean heldForBreakage,
        boolean failsOnBrokenMainline,
        @Nullable Verdict verdict) {
    /** The actor of a cancellation after which the merge is submitted again. No user name has a space. */
    static final String WITHDRAWAL_ACTOR = "shadow mode, to follow the host's order";

    /** The actor of a cancellation because no build can show whether the merge has a defect. */
    static final String BREAKAGE_ACTOR = "shadow mode, because the mainline was already broken";

    /** The actor of a cancellation because a failure could be that of a direct push. */
    static final String AMBIGUITY_ACTOR =
            "shadow mode, because the host does not show which commits the pull request added";

    static Attempt fromPendingChange(PendingChange change, Submission submission, boolean mainlineBroken) {
        boolean held = change.getHoldReason() == HoldReason.MAINLINE_BROKEN;
        // A build of all targets fails on a broken one that the change does not affect, and that causes no hold.
        boolean fails = change.isFailureDeferred()
                || VerdictRules.findMatchingFailures(change).size() > 1;
        return new Attempt(
                submission, change.getSequence(), change.isUrgent(), held, held || (mainlineBroken && fails), null);
    }

    static Attempt fromFinalChange(FinalChange change) {
        return new Attempt(
                change.toSubmission(),
                change.outcome().sequence(),
                false,
                false,
                false,
                change.outcome().verdict());
    }

    ChangeSpec getSpec() {
        return submission.spec();
    }

    boolean isPending() {
        return verdict == null;
    }

    boolean hasFailed() {
        return verdict instanceof Verdict.Failed;
    }

    /** Returns whether it was cancelled for good. */
    boolean isSkipped() {
        return verdict instanceof Verdict.Cancelled cancelled
                && !cancelled.actor().equals(WITHDRAWAL_ACTOR);
    }
}
