package io.mergeq.simulator.whatif;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.api.simulation.Defect;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Compares what is inferred from the results of a run with the ground truth of that run. */
class InferredWorkloadTest {
    @Test
    void recoversAnOutageTheVariationOfDurationsAndTheDefects() {
        Workload truth = generateWorkload(Map.of(
                LoadParameter.BUDGET, 200.0,
                LoadParameter.OUTAGE_START_S, 3_600.0,
                LoadParameter.OUTAGE_DURATION_S, 900.0,
                LoadParameter.DURATION_VARIATION, 0.3));

        Workload inferred = inferWorkload(truth).workload();

        assertThat(inferred.header().incidents()).singleElement().satisfies(outage -> {
            assertThat(outage.target()).isNull();
            assertThat(outage.startS()).isCloseTo(3_600, within(120.0));
            assertThat(outage.endS()).isCloseTo(4_500, within(450.0));
        });
        assertThat(inferred.changes().get(0).simulation().durationVariation()).isCloseTo(0.3, within(0.06));
        assertThat(listDefectiveIds(truth, defect -> defect.with() == null))
                .isNotEmpty()
                .isSubsetOf(listDefectiveIds(inferred, defect -> defect.without() == null));
    }

    @Test
    void recoversTheCostOfGroups() {
        InferredWorkload inferred = inferWorkload(
                generateWorkload(Map.of(LoadParameter.BUDGET, 50.0, LoadParameter.FIXED_COST_SHARE, 0.85)));

        assertThat(inferred.hasKnownGroupCost()).isTrue();
        assertThat(inferred.workload().header().fixedCostShare()).isCloseTo(0.85, within(0.05));
    }

    private static Workload generateWorkload(Map<LoadParameter, Double> values) {
        return WorkloadGenerator.generateWorkload(
                Profile.PEAK
                        .getDescription()
                        .withValues(Map.of(LoadParameter.HOURS, 2.0, LoadParameter.CHANGES_PER_HOUR, 200.0))
                        .withValues(values),
                1);
    }

    private static InferredWorkload inferWorkload(Workload truth) {
        return SimulatedHistory.recordRun(truth).getInferredWorkload();
    }

    private static List<String> listDefectiveIds(Workload workload, Predicate<Defect> filter) {
        return workload.changes().stream()
                .filter(change -> change.simulation().defects().stream().anyMatch(filter))
                .map(WorkloadChange::id)
                .toList();
    }
}
