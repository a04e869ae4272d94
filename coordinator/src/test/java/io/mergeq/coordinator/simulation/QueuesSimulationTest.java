package io.mergeq.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class QueuesSimulationTest {
    @Test
    void promisesHoldInSeveralQueuesUnderEveryFault() {
        List<Simulation.Result> results = SimulationMain.runSeeds(20, SimulationMode.QUEUES);

        assertThat(results.stream().<Object>flatMap(result -> result.coverage().stream()))
                .containsAll(List.of(FaultInjector.Fault.values()));
        assertThat(results.stream().mapToInt(Simulation.Result::landedCount).sum())
                .isGreaterThan(600);
    }
}
