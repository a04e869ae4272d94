package io.mergeq.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
    @Test
    void promisesHoldUnderEveryFault() {
        List<Simulation.Result> results = SimulationMain.runSeeds(100, SimulationMode.NO_REPOSITORY);

        assertThat(results.stream().<Object>flatMap(result -> result.coverage().stream()))
                .containsAll(List.of(FaultInjector.Fault.values()))
                .containsAll(List.of(DispatchStep.values()));
        assertThat(results.stream().mapToInt(Simulation.Result::landedCount).sum())
                .isGreaterThan(1_000);
        assertThat(results.stream()
                        .mapToInt(Simulation.Result::groupLandedCount)
                        .sum())
                .isGreaterThan(10);
        assertThat(results).anyMatch(result -> result.skippingBuildCount() > 0);
    }

    @Test
    void promisesHoldOnTheRemoteUnderEveryFault() {
        List<Simulation.Result> results = SimulationMain.runSeeds(40, SimulationMode.GIT);

        assertThat(results.stream().<Object>flatMap(result -> result.coverage().stream()))
                .containsAll(List.of(SimulatedRemote.Fault.values()));
        assertThat(results.stream().mapToInt(Simulation.Result::landedCount).sum())
                .isGreaterThan(400);
        assertThat(results.stream()
                        .mapToInt(Simulation.Result::groupLandedCount)
                        .sum())
                .isGreaterThan(10);
        assertThat(results).anyMatch(result -> result.skippingBuildCount() > 0);
    }

    @Test
    void promisesHoldWithRequiredJobsUnderEveryFault() {
        List<Simulation.Result> results = SimulationMain.runSeeds(40, SimulationMode.JOBS);

        assertThat(results.stream().mapToInt(Simulation.Result::landedCount).sum())
                .isGreaterThan(400);
        assertThat(results.stream()
                        .mapToInt(Simulation.Result::groupLandedCount)
                        .sum())
                .isGreaterThan(10);
        assertThat(results).anyMatch(result -> result.skippingBuildCount() > 0);
    }

    /** Each of these seeds once left changes pending: see journal/bugs/groups-stall-in-rare-seeds.md. */
    @ParameterizedTest
    @CsvSource({"4544, NO_REPOSITORY", "584, JOBS", "6684, NO_REPOSITORY", "6006, NO_REPOSITORY"})
    void groupsReachTheirVerdictsWithoutRepeatingABuildForever(long seed, SimulationMode mode) {
        assertThat(Simulation.runSeed(seed, mode, line -> {}).buildCount()).isLessThan(1_000);
    }

    @ParameterizedTest
    @EnumSource
    void seedDeterminesTheRun(SimulationMode mode) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();

        assertThat(Simulation.runSeed(7, mode, firstTrace::add))
                .isEqualTo(Simulation.runSeed(7, mode, secondTrace::add))
                .isNotEqualTo(Simulation.runSeed(8, mode, line -> {}));
        assertThat(firstTrace).isNotEmpty().isEqualTo(secondTrace);
    }
}
