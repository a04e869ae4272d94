package io.mergeq.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.Policy;
import io.mergeq.planner.adaptive.AdaptivePlanner;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.SingleTargetBurst;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the counted work and the latency of the default policy. Every run is deterministic. */
class DefaultPolicyBoundsTest {
    private static final int MAX_WORK_PER_BUILD = 15_000;

    private AdaptivePlanner planner;

    @Test
    void workPerFundedBuildOnOneTargetDoesNotGrowWithTheQueue() {
        double shortQueueWork = measureWorkPerBuild(300);
        double longQueueWork = measureWorkPerBuild(1_500);

        assertThat(shortQueueWork).isLessThan(MAX_WORK_PER_BUILD);
        assertThat(longQueueWork).isLessThan(MAX_WORK_PER_BUILD).isLessThan(1.5 * shortQueueWork);
    }

    /** The p99 of one seed moves by a tenth with any change in the order of builds, so the bounds apply to a mean. */
    @ParameterizedTest
    @CsvSource({"peak, 57", "layered, 55"})
    void boundsP99OnTwoHours(String profile, double maxMeanP99Min) {
        List<Metrics> runs = LongStream.rangeClosed(1, 8)
                .parallel()
                .mapToObj(seed -> Simulator.runWorkload(
                        generateTwoHours(profile, seed), queue -> Policy.DEFAULT.createPlanner(queue, List.of())))
                .toList();

        assertThat(runs.stream().mapToDouble(Metrics::p99Min).average().orElseThrow())
                .isLessThan(maxMeanP99Min);
        assertThat(runs)
                .allSatisfy(run -> assertThat(run.falseRejections()).isLessThanOrEqualTo(run.changes() / 1_000));
    }

    private double measureWorkPerBuild(int changeCount) {
        Metrics metrics = runWorkload(SingleTargetBurst.createWorkload(generateTwoHours("peak", 1), changeCount)
                .withBudget(100));
        return planner.getWorkCount() / (metrics.buildsPerChange() * changeCount);
    }

    private static Workload generateTwoHours(String profile, long seed) {
        return WorkloadGenerator.generateWorkload(
                Profile.parseName(profile).getDescription().withValue(LoadParameter.HOURS, 2), seed);
    }

    private Metrics runWorkload(Workload workload) {
        return Simulator.runWorkload(workload, queue -> {
            planner = new AdaptivePlanner(queue, List.of(), PlannerParameters.DEFAULT);
            return planner;
        });
    }
}
