package io.mergeq.core.legacy;

import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.MatchingFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The failed builds that count against a change under rules versions 1 to 4. */
final class LegacyFailures {
    /** After this many matching failures with no pass in between, a change's failure is due without a proposal. */
    static final int MAX_MATCHING_FAILURES = 8;

    /** The durations of failures with the same cause differ by at most about this factor. */
    static final int MAX_DURATION_RATIO = 2;

    private static final int MIN_LOST_BUILDS = 3;

    private LegacyFailures() {}

    static List<BuildFailure> listFailures(PendingChange change) {
        return BuildFailure.listFailures(change, MIN_LOST_BUILDS);
    }

    static @Nullable MatchingFailure findDecidingFailure(PendingChange change) {
        return VerdictRules.findRepeatedFailure(change, MAX_MATCHING_FAILURES);
    }

    static boolean hasReachedLimit(PendingChange change) {
        return VerdictRules.hasConsecutiveFailures(change, MAX_MATCHING_FAILURES);
    }
}
