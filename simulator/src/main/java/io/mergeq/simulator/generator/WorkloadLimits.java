package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.MAX_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.MEAN_TARGET_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.MIN_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.REVERSE_DEPENDENCY_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.WIDE_CHANGE_RATE;
import static io.mergeq.simulator.generator.LoadParameter.WIDE_TARGET_COUNT;

import io.mergeq.api.simulation.FieldChecks;

/** The limits on a generated workload, which is held in memory. A violation throws {@link IllegalArgumentException}. */
final class WorkloadLimits {
    static final int MAX_CHANGE_COUNT = 2_000_000;

    private static final int MAX_CHANGE_TARGET_COUNT = 200_000;
    private static final long MAX_TOTAL_TARGET_COUNT = 50_000_000;
    private static final String TARGET_ADVICE =
            "; lower mean_target_count, wide_target_count or reverse_dependency_count";

    private WorkloadLimits() {}

    static void checkLoad(LoadDescription load, int changeCount) {
        FieldChecks.requireRange(
                "min_duration_s (at most max_duration_s)",
                load.getValue(MIN_DURATION_S),
                1,
                load.getValue(MAX_DURATION_S));
        if (changeCount > MAX_CHANGE_COUNT) {
            throw new IllegalArgumentException(
                    "the workload has more than " + MAX_CHANGE_COUNT + " changes; lower hours or changes_per_hour");
        }
        double meanDrawCount =
                load.getValue(MEAN_TARGET_COUNT) + load.getValue(WIDE_CHANGE_RATE) * load.getValue(WIDE_TARGET_COUNT);
        checkTotalTargetCount((long) (changeCount * meanDrawCount * (1 + load.getValue(REVERSE_DEPENDENCY_COUNT))));
    }

    static void checkChangeTargetCount(int targetCount) {
        if (targetCount > MAX_CHANGE_TARGET_COUNT) {
            throw new IllegalArgumentException(
                    "a change has more than " + MAX_CHANGE_TARGET_COUNT + " targets" + TARGET_ADVICE);
        }
    }

    static void checkTotalTargetCount(long targetCount) {
        if (targetCount > MAX_TOTAL_TARGET_COUNT) {
            throw new IllegalArgumentException(
                    "the changes list more than " + MAX_TOTAL_TARGET_COUNT + " targets in total" + TARGET_ADVICE);
        }
    }
}
