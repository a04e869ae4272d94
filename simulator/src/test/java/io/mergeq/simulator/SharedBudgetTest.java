package io.mergeq.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.planner.Policy;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedBudgetTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10, 40})
    void everyChangeOfRandomPriorityBecomesFinal(int budget) {
        Workload workload = generateWorkload(Profile.PREREQUISITES, 0.25, budget);
        Random random = new Random(budget);
        List<WorkloadChange> changes = workload.changes().stream()
                .map(change -> assignChange(change, "queue", random.nextBoolean() ? "low" : null))
                .toList();

        Metrics metrics = runWorkload(new Workload(workload.header(), changes).withBudget(budget));

        assertThat(metrics.landed() + metrics.failed() + metrics.cancelled()).isEqualTo(changes.size());
        assertThat(metrics.falseRejections()).isZero();
        assertThat(metrics.maxActiveBuilds()).isLessThanOrEqualTo(budget);
    }

    @Test
    void smallQueueLandsInOneBuildBesideBacklog() {
        Workload backlog = generateWorkload(Profile.PEAK, 1, 1);
        List<WorkloadChange> changes = new ArrayList<>(backlog.changes());
        WorkloadChange template = changes.stream()
                .filter(change -> change.simulation().defects().isEmpty())
                .findFirst()
                .orElseThrow();
        for (int index = 0; index < 5; index++) {
            changes.add(new WorkloadChange(
                    "small" + index,
                    3_600 + 600 * index,
                    "author",
                    List.of("small" + index),
                    1,
                    null,
                    null,
                    template.simulation(),
                    "small",
                    null));
        }
        changes.sort(Comparator.comparingDouble(WorkloadChange::submitS));

        Metrics metrics = runWorkload(new Workload(backlog.header(), changes).withBudget(100));

        assertThat(metrics.p50Min()).isGreaterThan(60);
        assertThat(metrics.smallQueueP99Min()).isLessThan(template.simulation().durationS() / 60 + 2);
    }

    private static Workload generateWorkload(Profile profile, double hours, long seed) {
        LoadDescription load = profile.getDescription().withValue(LoadParameter.HOURS, hours);
        return WorkloadGenerator.generateWorkload(load, seed);
    }

    private static WorkloadChange assignChange(WorkloadChange change, String queue, String priority) {
        return new WorkloadChange(
                change.id(),
                change.submitS(),
                change.author(),
                change.targets(),
                change.linesChanged(),
                change.parent(),
                change.cancelS(),
                change.simulation(),
                queue,
                priority);
    }

    private static Metrics runWorkload(Workload workload) {
        return Simulator.runWorkload(workload, queue -> Policy.DEFAULT.createPlanner(queue, List.of()));
    }
}
