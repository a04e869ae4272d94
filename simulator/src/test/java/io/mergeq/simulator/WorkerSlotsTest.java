package io.mergeq.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WorkerSlotsTest {
    @Test
    void dividesTheBudgetAmongWorkers() {
        Workload workload = WorkloadGenerator.generateWorkload(
                Profile.PEAK
                        .getDescription()
                        .withValue(LoadParameter.HOURS, 0.02)
                        .withValue(LoadParameter.BUDGET, 10)
                        .withValue(LoadParameter.WORKER_SLOTS, 4),
                1);
        List<Integer> slotCounts = new ArrayList<>();
        Set<String> usedWorkers = new HashSet<>();

        Simulator.runWorkload(workload, queue -> Policy.DEFAULT.createPlanner(queue, List.of()), transition -> {
            for (QueueEvent event : transition.events()) {
                if (event instanceof QueueEvent.SessionOpened opened) {
                    slotCounts.add(opened.session().slotCount());
                } else if (event instanceof QueueEvent.BuildFunded funded) {
                    usedWorkers.add(funded.build().workerName());
                }
            }
        });

        assertThat(slotCounts).containsExactly(4, 4, 2);
        assertThat(usedWorkers).hasSize(3);
    }
}
