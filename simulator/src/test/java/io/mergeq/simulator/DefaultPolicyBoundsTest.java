package io.mergeq.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.adaptive.AdaptivePlanner;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.SingleTargetBurst;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import java.util.List;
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

    @ParameterizedTest
    @CsvSource({"peak, 58", "layered, 60"})
    void boundsP99OnTwoHours(String profile, double maxP99Min) {
        Metrics metrics = runWorkload(generateTwoHours(profile));

        assertThat(metrics.p99Min()).isLessThan(maxP99Min);
        assertThat(metrics.falseRejections()).isLessThanOrEqualTo(metrics.changes() / 1_000);
    }

    private double measureWorkPerBuild(int changeCount) {
        Metrics metrics = runWorkload(SingleTargetBurst.createWorkload(generateTwoHours("peak"), changeCount)
                .withBudget(100));
        return planner.getWorkCount() / (metrics.buildsPerChange() * changeCount);
    }

    private static Workload generateTwoHours(String profile) {
        return WorkloadGenerator.generateWorkload(
                Profile.parseName(profile).getDescription().withValue(LoadParameter.HOURS, 2), 1);
    }

    private Metrics runWorkload(Workload workload) {
        return Simulator.runWorkload(workload, queue -> {
            planner = new AdaptivePlanner(queue, List.of(), PlannerParameters.DEFAULT);
            return planner;
        });
    }
}
