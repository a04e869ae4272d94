package io.mergeq.planner.attribution;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import org.jspecify.annotations.Nullable;

/**
 * One concern of {@link FailureAttribution}. A follower observes without proposing, so observations take bounded memory. A
 * command may be rejected or dropped, so a monitor repeats it until the queue shows its effect.
 */
interface Monitor {
    default void observeFunding(Build build) {}

    /** Observes the finished {@code build}. {@code failure} is null unless its command failed or its worker reported an error. */
    default void observeResult(Build build, @Nullable BuildFailure failure) {}

    /** Observes any other event. */
    default void observeEvent(QueueEvent event) {}

    default void proposeCommands(Round round) {}
}
