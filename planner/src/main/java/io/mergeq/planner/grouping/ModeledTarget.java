package io.mergeq.planner.grouping;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The recent changes and builds of one target. The changes that affect every target share one of their own. */
final class ModeledTarget {
    /** The number of expected flakes that weighs as much as the prior that this target is as flaky as any other. */
    private static final double FLAKE_PRIOR_WEIGHT = 0.3;

    final String name;

    /** The undecided and the recently final changes, in the order in which they entered the model. */
    final List<ModeledChange> history = new ArrayList<>(2);

    /** The recent passed builds, in order of completion. */
    final List<ModeledBuild> passes = new ArrayList<>(0);

    int undecidedCount;
    double flakeCount;
    double expectedFlakeCount;

    @Nullable
    FailureCluster cluster;

    // Temporary storage: of TargetMarks, of GroupEstimate and of GroupOrder.
    long mark;
    long estimateMark;
    double work;
    long orderMark;

    @Nullable
    Group lastGroup;

    ModeledTarget(String name) {
        this.name = name;
    }

    double getFlakeFactor() {
        return (flakeCount + FLAKE_PRIOR_WEIGHT) / (expectedFlakeCount + FLAKE_PRIOR_WEIGHT);
    }
}
