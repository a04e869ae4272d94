package io.mergeq.planner.grouping;

import io.mergeq.core.model.ChangeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Failed builds that are explained together: those that name one target, or some that name none and have common suspects. */
final class FailureCluster {
    /** A mask has one bit for each failure. */
    static final int MAX_FAILURE_COUNT = 60;

    /** What the cluster says about one undecided change. */
    static final class Blame {
        final ModeledChange change;

        /** The probability of a conflict with each change that has landed. */
        final Map<ChangeId, Double> landedPartners = new LinkedHashMap<>();

        double probability;

        /** The part of {@link #probability} in which the change can never land. */
        double failureRisk;

        double defectProbability;

        /** The likeliest undecided other change of a pair. */
        @Nullable
        ModeledChange partner;

        double partnerProbability;

        Blame(ModeledChange change) {
            this.change = change;
        }
    }

    final @Nullable ModeledTarget target;
    final List<ModeledBuild> failures = new ArrayList<>();

    List<FailureCause> causes = new ArrayList<>();
    List<Blame> blames = List.of();
    boolean needsCauses;
    boolean needsSolution;
    long solvedAtMs;

    /** The expected number of flakes among {@link #failures}, at the latest solution. */
    double flakeCount;

    // Temporary storage of PathProbability.
    long mark;
    double blameSum;

    FailureCluster(@Nullable ModeledTarget target) {
        this.target = target;
    }

    /** Adds {@code failure}. At the limit, it evicts an old failure with a large tree. */
    void addFailure(ModeledBuild failure, long nowMs) {
        if (failures.size() >= MAX_FAILURE_COUNT) {
            failures.stream()
                    .max(Comparator.comparingDouble(other -> (1.0 + other.tree.length) * (nowMs - other.fundedAtMs)))
                    .ifPresent(failures::remove);
        }
        // The solver covers the failures in order, and its beam loses least if those with few suspects are first.
        int index = failures.size();
        while (index > 0 && failures.get(index - 1).tree.length > failure.tree.length) {
            index--;
        }
        failures.add(index, failure);
        invalidateCauses();
    }

    void invalidateCauses() {
        needsCauses = true;
        needsSolution = true;
    }
}
