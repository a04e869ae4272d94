package io.mergeq.planner;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import org.jspecify.annotations.Nullable;

/** The effects of queue events that matter to a planner. {@link QueueEventDispatcher} calls it. */
public interface QueueObserver {
    /** The change was accepted or released, at the tail of the queue. The same transition may have removed it again. */
    void observeArrival(ChangeId id);

    /** The change has left the queue, with {@code outcome}, or with null if it is held. */
    void observeDeparture(ChangeId id, @Nullable ChangeOutcome outcome);

    /** The change has left the queue, because it or a stack ancestor is held as a suspect. Its failures remain evidence. */
    default void observeSuspectHold(ChangeId id) {
        observeDeparture(id, null);
    }

    /** The change has another index in the queue. */
    void observeMove(ChangeId id);

    /** Results of the change no longer count, or its urgency or the conditions of its verdict have changed. */
    void observeUpdate(ChangeId id);

    // The head of a build may be no pending change: it may be final or held, or the build may check the mainline.

    default void observeFunding(BuildSpec build) {
        observeUpdate(build.head());
    }

    default void observeCancelRequest(BuildSpec build, CancelReason reason) {
        observeUpdate(build.head());
    }

    /** The running build has further {@code BuildRecord.reportedFailures}. */
    default void observeReportedFailure(BuildSpec build) {}

    default void observeCompletion(BuildSpec build, BuildReport report) {
        observeUpdate(build.head());
    }
}
