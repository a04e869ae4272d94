package io.mergeq.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
    @Test
    void promisesHoldUnderEveryFault() {
        List<Simulation.Result> results = SimulationMain.runSeeds(100);

        assertThat(results.stream().<Object>flatMap(result -> result.coverage().stream()))
                .containsAll(List.of(FaultInjector.Fault.values()))
                .containsAll(List.of(DispatchStep.values()));
        assertThat(results.stream().mapToInt(Simulation.Result::landedCount).sum())
                .isGreaterThan(1_000);
    }

    @Test
    void seedDeterminesTheRun() {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();

        assertThat(Simulation.runSeed(7, firstTrace::add))
                .isEqualTo(Simulation.runSeed(7, secondTrace::add))
                .isNotEqualTo(Simulation.runSeed(8, line -> {}));
        assertThat(firstTrace).isNotEmpty().isEqualTo(secondTrace);
    }
}
