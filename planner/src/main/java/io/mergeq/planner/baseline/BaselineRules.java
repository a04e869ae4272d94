package io.mergeq.planner.baseline;

import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.Failures;

/** The assumptions that the baseline policies share. */
final class BaselineRules {
    /** The probability that any change lands, given that its stack parent does. */
    static final double LAND_PROBABILITY = 0.9;

    /** A change fails after this many of its own builds failed with assumptions that held. */
    static final int REQUIRED_FAILURE_COUNT = 2;

    private BaselineRules() {}

    /** Returns whether {@code change} needs a build of its own on the path on which every dependency lands, if no group has it. */
    static boolean needsBuild(PendingChange change) {
        return !change.isFailureDeferred()
                && change.getRunningBuilds().stream().noneMatch(Build::isEligibleForLanding)
                && VerdictRules.findEligiblePass(change) == null
                && (!change.hasDependencies()
                        || change.getConclusiveBuilds().stream()
                                        .filter(Build::isEligibleForLanding)
                                        .count()
                                < REQUIRED_FAILURE_COUNT);
    }

    static boolean isFailureConfirmed(PendingChange change) {
        return change.getConclusiveBuilds().size() >= REQUIRED_FAILURE_COUNT
                && VerdictRules.findMatchingFailures(change).size() >= REQUIRED_FAILURE_COUNT
                && Failures.isProposable(change);
    }
}
