package io.mergeq.planner.adaptive;

import io.mergeq.core.model.BuildResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the builds of one head that must run to their end although they have reported a failure. Only an exit status counts for a
 * verdict, and a preempted build has none.
 */
final class VerdictBuilds {
    private static final int FAILURES_PER_VERDICT = 2;

    /** A head with less attributed risk is not expected to need a verdict. */
    private static final double MIN_RISK = 0.2;

    /** Any path that can be funded may decide its head. A higher limit would stop its build at the failure, and fund it again. */
    private static final double MIN_PATH_PROBABILITY = Math.exp(CandidateStream.MIN_PATH_SCORE);

    private final Head head;
    private final List<Head> unlikelyDependencies;

    /** The head's failed builds, and those selected so far. Without dependencies only new ones count, because a check may precede them. */
    private int failureCount;

    VerdictBuilds(Head head, List<Head> unlikelyDependencies) {
        this.head = head;
        this.unlikelyDependencies = unlikelyDependencies;
        for (TrackedBuild tracked : head.builds) {
            failureCount +=
                    head.dependencyCount > 0 && tracked.build.getRecord().result() == BuildResult.FAILED ? 1 : 0;
        }
    }

    /**
     * Returns whether {@code failing} may decide its head, or repeat a failure of its head or of a dependency.
     *
     * @param path the path that counts {@code failing} among its failing builds, or null for a probe
     */
    boolean selectBuild(TrackedBuild failing, @Nullable CandidatePath path) {
        boolean mayDecide = path != null && path.failingCount == 1 && path.probability > MIN_PATH_PROBABILITY;
        boolean isSelected = (head.dependencyCount == 0 || head.attributedRisk > MIN_RISK)
                && (mayDecide || failureCount < FAILURES_PER_VERDICT);
        for (Head suspect : unlikelyDependencies) {
            isSelected |= head.isLikelyToLand() && suspect.claimRepetition(failing);
        }
        failureCount += isSelected ? 1 : 0;
        return isSelected;
    }
}
