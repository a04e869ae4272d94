package io.mergeq.planner.baseline;

import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.VerdictRules;

/** The assumptions that the baseline policies share. */
final class BaselineRules {
    /** The probability that any change lands, given that its stack parent does. */
    static final double LAND_PROBABILITY = 0.9;

    /** A change fails after this many of its own builds failed with assumptions that held. */
    static final int REQUIRED_FAILURE_COUNT = 2;

    private BaselineRules() {}

    static boolean isFailureConfirmed(PendingChange change) {
        return change.getConclusiveBuilds().size() >= REQUIRED_FAILURE_COUNT
                && VerdictRules.findMatchingFailures(change).size() >= REQUIRED_FAILURE_COUNT
                && VerdictRules.findConfirmedFailure(change) != null;
    }
}
