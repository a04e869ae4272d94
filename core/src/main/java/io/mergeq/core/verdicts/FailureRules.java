package io.mergeq.core.verdicts;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import java.util.stream.Stream;

/**
 * How failed builds become verdicts. A queue has {@link ProposedFailures}, except while it has the
 * rules of an earlier release. The default methods are the current rules.
 */
@Internal
public interface FailureRules {
    /** Returns whether the outcome of a former dependency can have changed the result of {@link #evaluateChange}. */
    boolean canHaveDueVerdict(PendingChange change);

    /** Applies the verdict of {@code change} if one is due, and ends a deferral whose failure no longer counts. */
    void evaluateChange(VerdictManager verdicts, PendingChange change);

    void failChange(VerdictManager verdicts, PendingChange change, Command.FailChange command)
            throws CommandRejectedException;

    /** Applies a failure that git has reported, unless {@code change} may need an earlier change. */
    void rejectChange(VerdictManager verdicts, PendingChange change, Verdict.Failed failed);

    /** See {@link DisplacedChanges#streamHeldPredecessors}. */
    Stream<PendingChange> streamHeldPredecessors(PendingChange change);

    void recordPass(BuildRecord pass);

    /** Removes one of the passed checks, which exceed their limit. */
    void dropPassedCheck();

    default void recordJobPass(String job, long fundedAtMs) {}

    /** Applies {@link AttributionCommand.ReviewFailure}. */
    default void reviewFailure(VerdictManager verdicts, PendingChange change) {}

    /** Returns whether {@link AttributionCommand.HoldForMainline} holds {@code change} for a slowdown. */
    default boolean isSlowdown(PendingChange change) {
        return false;
    }

    /** Observes that {@code change} has returned from a hold. */
    default void recordRelease(PendingChange change) {}

    /** Lets the changes land that {@code failure} shows to be fixes of the mainline, unless the leader decides that. */
    default void admitFixes(VerdictManager verdicts, FailedCheck failure) {}

    /** Reacts to a changed fault of the mainline. Returns whether it held a change again, which the caller must release. */
    default boolean holdOvertakingChanges(VerdictManager verdicts) {
        return false;
    }
}
