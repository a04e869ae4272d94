package io.mergeq.planner.adaptive;

import io.mergeq.core.queue.ChangeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One path of a head, and the builds that run it or have decided it. */
final class CandidatePath {
    final List<Head> excluded;

    /** See {@link Head#computePathKey}. */
    final long key;

    final double probability;

    /** {@link #probability} with the correction that {@link BuildValuation} applies. */
    final double correctedProbability;

    /** The probability that a build of this path finishes and is not failed by a dependency. */
    final double conclusiveResultProbability;

    /** Whether a passed build lands the head if this path holds. */
    boolean decided;

    /** Whether a finished build fails the head if this path holds, unless new evidence clears the head. */
    boolean failed;

    /** Whether a build of this path is on a worker that has stopped responding. */
    boolean interrupted;

    boolean hasSpeculativeBuild;
    int runningCount;
    int failureCount;
    double earliestFinishMs = Double.POSITIVE_INFINITY;

    /** The value of one more build of this path can no longer exceed this. */
    double valueBound = Double.POSITIVE_INFINITY;

    /** The path that the head's stream created before this one. */
    @Nullable
    CandidatePath previous;

    CandidatePath(
            List<Head> excluded,
            long key,
            double probability,
            double correctedProbability,
            double conclusiveResultProbability) {
        this.excluded = excluded;
        this.key = key;
        this.probability = probability;
        this.correctedProbability = correctedProbability;
        this.conclusiveResultProbability = conclusiveResultProbability;
    }

    List<ChangeId> getExcludedIds() {
        return switch (excluded.size()) {
            case 0 -> List.of();
            case 1 -> List.of(excluded.get(0).id);
            default -> excluded.stream().map(dependency -> dependency.id).toList();
        };
    }
}
