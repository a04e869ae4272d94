package io.mergeq.planner.verdict;

import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.MatchingFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The numbers of failed builds at which the leader acts. */
public final class Failures {
    /** After this many matching failures with no pass in between, a failure is proposed whatever the policy believes. */
    public static final int MAX_MATCHING_FAILURES = 8;

    /** The durations of failures with the same cause differ by at most about this factor. */
    public static final int MAX_DURATION_RATIO = 2;

    /** Fewer lost builds are usual when workers restart. */
    private static final int MIN_LOST_BUILDS = 3;

    private Failures() {}

    /** Returns the failed builds of {@code change} that still count, and its lost builds if there are several. */
    public static List<BuildFailure> listFailures(PendingChange change) {
        return BuildFailure.listFailures(change, MIN_LOST_BUILDS);
    }

    /** Returns whether a policy may propose {@link Command.FailChange}: a matching failure has repeated, and none is deferred. */
    public static boolean isProposable(PendingChange change) {
        return !change.isFailureDeferred() && findDecidingFailure(change) != null;
    }

    /** Returns whether {@code change} has failed or lost so many builds that only confirming ones are worth funding. */
    public static boolean hasReachedLimit(PendingChange change, QueueView queue) {
        return (VerdictRules.hasConsecutiveFailures(change, MAX_MATCHING_FAILURES)
                        && findDecidingFailure(change) != null)
                || !LostBuilds.listDecidingLosses(change, queue).isEmpty();
    }

    /** Returns whether {@link #hasReachedLimit} can become true without another build of {@code change}. */
    public static boolean mayReachLimit(PendingChange change) {
        return change.getConclusiveBuilds().size() >= MAX_MATCHING_FAILURES
                || (change.getInconclusiveBuilds().size() >= LostBuilds.MAX_LOST_BUILDS
                        && change.getLossIncidentCount() > 0);
    }

    static @Nullable MatchingFailure findDecidingFailure(PendingChange change) {
        return VerdictRules.findRepeatedFailure(change, MAX_MATCHING_FAILURES);
    }
}
