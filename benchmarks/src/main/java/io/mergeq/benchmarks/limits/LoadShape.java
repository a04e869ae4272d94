package io.mergeq.benchmarks.limits;

import io.mergeq.core.model.ChangeSpec;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The parameters of one load, each drawn from values up to its documented limit.
 *
 * @param changeCount the changes of all queues; admission may refuse some of them
 * @param poolFactor a change draws its targets from {@code poolFactor * targetCount} names, so with 1 all have the same
 * @param wideShare the share of the changes that have {@code targetCount} targets; the others have one
 * @param wildcardShare the share of the changes on all targets
 * @param failedTestCount the failed tests that a failed build reports
 * @param startsWithWorkers whether workers are connected while the backlog arrives
 */
record LoadShape(
        int queueCount,
        int changeCount,
        int targetCount,
        int poolFactor,
        double wideShare,
        double wildcardShare,
        int stackDepth,
        double defectShare,
        int failedTestCount,
        int budget,
        int maxGroupSize,
        boolean startsWithWorkers,
        double lowPriorityShare) {

    static LoadShape drawShape(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return new LoadShape(
                drawValue(random, 1, 1, 1, 3, 24, 100),
                drawValue(random, 500, 5_000, 10_000, 50_000),
                drawValue(random, 1, 1, 5, 20, 200, 10_000),
                drawValue(random, 1, 2, 20, 5_000),
                drawValue(random, 0.01, 0.3, 1.0, 1.0),
                drawValue(random, 0.0, 0.0, 0.0, 0.01, 0.5, 1.0),
                drawValue(random, 1, 1, 1, 10, 100, 1_000),
                drawValue(random, 0.0, 0.05, 0.5),
                drawValue(random, 0, 1, 32),
                drawValue(random, 32, 800, 8_000),
                drawValue(random, 1, 32, 32),
                random.nextBoolean(),
                drawValue(random, 0.0, 0.0, 0.5));
    }

    /** Each call returns new strings, as a decoded request has. */
    List<String> drawTargets(SplittableRandom random) {
        if (random.nextDouble() < wildcardShare) {
            return List.of(ChangeSpec.ALL_TARGETS);
        }
        return random.ints(0, poolFactor * targetCount)
                .distinct()
                .limit(random.nextDouble() < wideShare ? targetCount : 1)
                .mapToObj(index -> "//package" + index + ":lib")
                .toList();
    }

    @SafeVarargs
    private static <T> T drawValue(SplittableRandom random, T... values) {
        return values[random.nextInt(values.length)];
    }
}
