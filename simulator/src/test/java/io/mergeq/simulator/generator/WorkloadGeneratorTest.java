package io.mergeq.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.Incident;
import io.mergeq.api.simulation.SimulatedHints;
import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadGeneratorTest {

    @ParameterizedTest
    @EnumSource
    void generatesValidReproducibleWorkload(Profile profile, @TempDir Path directory) throws IOException {
        LoadDescription load = profile.getDescription()
                .withValue(LoadParameter.HOURS, 0.25)
                .withValue(LoadParameter.EPISODE_START_S, 300);
        Path file = directory.resolve("workload.jsonl");

        WorkloadFile.writeWorkload(WorkloadGenerator.generateWorkload(load, 1), file);

        assertThat(WorkloadFile.readWorkload(file).changes())
                .isEqualTo(WorkloadGenerator.generateWorkload(load, 1).changes())
                .isNotEqualTo(WorkloadGenerator.generateWorkload(load, 2).changes());
    }

    @Test
    void peakHasTheDescribedStatistics() {
        List<WorkloadChange> changes = generateChanges(Profile.PEAK);

        assertThat(changes.size()).isCloseTo(7200, withinPercentage(4));
        assertThat(computeMean(changes, change -> change.targets().size())).isCloseTo(3.14, withinPercentage(6));
        assertThat(computeMean(changes, change -> change.simulation().durationS()))
                .isCloseTo(1110, withinPercentage(1));
        assertThat(computeMean(changes, WorkloadGeneratorTest::countDefects)).isBetween(0.048, 0.068);
        assertThat(computeMean(changes, change -> change.parent() == null ? 0 : 1))
                .isBetween(0.015, 0.025);
        assertThat(computeMean(changes, change -> change.targets().contains("t0") ? 1 : 0))
                .isBetween(0.05, 0.07);
    }

    @Test
    void peakHasTheDocumentedMeanDependencyCount() {
        assertThat(Oracle.computeMeanDependencyCount(
                        WorkloadGenerator.generateWorkload(Profile.PEAK.getDescription(), 1)))
                .isBetween(12.0, 14.0);
    }

    @Test
    void overloadIsFollowedByNormalLoad() {
        List<WorkloadChange> changes = generateChanges(Profile.OVERLOAD);

        assertThat(selectInterval(changes, 5400, 9000).size()).isCloseTo(3000, withinPercentage(10));
        assertThat(selectInterval(changes, 9000, 27_000).size()).isCloseTo(6000, withinPercentage(10));
    }

    @Test
    void backlogSubmitsTwoHoursOfChangesAtOnce() {
        assertThat(selectInterval(generateChanges(Profile.BACKLOG), 5400, 5544).size())
                .isCloseTo(2400, withinPercentage(10));
    }

    @Test
    void driftRaisesDefectsAndMovesTheBusiestTarget() {
        List<WorkloadChange> changes = generateChanges(Profile.DRIFT);
        List<WorkloadChange> lastHour = selectInterval(changes, 18_000, 21_600);

        assertThat(computeMean(lastHour, WorkloadGeneratorTest::countDefects))
                .isGreaterThan(
                        1.8 * computeMean(selectInterval(changes, 0, 3600), WorkloadGeneratorTest::countDefects));
        assertThat(computeMean(lastHour, change -> change.targets().contains("t0") ? 1 : 0))
                .isLessThan(0.01);
    }

    @Test
    void failureWavesCorrelateByTimeThenAuthorThenTarget() {
        List<WorkloadChange> changes = generateChanges(Profile.FAILURE_WAVES);

        assertThat(computeMean(selectInterval(changes, 0, 5400), WorkloadGeneratorTest::countDefects))
                .isLessThan(0.06);
        assertThat(computeMean(selectInterval(changes, 5400, 6600), WorkloadGeneratorTest::countDefects))
                .isGreaterThan(0.25);
        assertDefectsCorrelate(
                selectInterval(changes, 10_800, 12_000),
                change -> change.author().equals("u0001"));
        assertDefectsCorrelate(
                selectInterval(changes, 16_200, 17_400),
                change -> change.targets().stream().anyMatch(target -> target.matches("t[0-4]")));
    }

    @Test
    void profilesHaveTheirDefiningProperty() {
        assertThat(computeMean(
                        generateChanges(Profile.WIDE_CHANGES),
                        change -> change.targets().size()))
                .isGreaterThan(200);
        assertThat(generateChanges(Profile.MULTI_TARGET_FAILURES))
                .anyMatch(change -> change.simulation().defects().size() >= 4);
        assertThat(generateChanges(Profile.FLAKY_PERIODS).stream()
                        .map(change -> change.simulation().flakeProbability())
                        .distinct())
                .containsExactly(0.005, 0.15);

        Map<String, Integer> stackDepths = new HashMap<>();
        generateChanges(Profile.LONG_STACKS)
                .forEach(change -> stackDepths.put(change.id(), stackDepths.getOrDefault(change.parent(), 0) + 1));
        assertThat(Collections.max(stackDepths.values())).isGreaterThan(25);
    }

    @Test
    void monorepoProfilesHaveTheirDefiningProperty() {
        assertThat(generateChanges(Profile.STACKS).size()).isCloseTo(6000, withinPercentage(6));
        assertThat(computeMean(generateChanges(Profile.STACKS), change -> change.parent() == null ? 0 : 1))
                .isBetween(0.5, 0.6);
        assertThat(computeMean(
                        generateChanges(Profile.ROOT_EDITS),
                        change -> change.targets().size() == 1500 ? 1 : 0))
                .isBetween(0.02, 0.04);
        assertThat(generateChanges(Profile.BOT_WAVES))
                .filteredOn(change -> change.author().equals("bot"))
                .hasSize(1050);
        assertThat(generateChanges(Profile.FLAKY_HOUR))
                .filteredOn(change -> change.simulation().flakeTarget() != null)
                .isNotEmpty()
                .allMatch(change -> change.submitS() >= 7200 && change.submitS() < 10_800);
        assertThat(generateChanges(Profile.INTERMITTENT))
                .flatMap(change -> change.simulation().defects())
                .anyMatch(defect -> defect.probability() != null);
        assertThat(WorkloadGenerator.generateWorkload(Profile.INCIDENTS.getDescription(), 1)
                        .header()
                        .incidents())
                .map(incident -> incident.endS() - incident.startS())
                .containsExactly(600.0, 1800.0);
    }

    @Test
    void mixedHasEveryCauseOfFailureAndOtherParametersForEachSeed() {
        LoadDescription mixed = Profile.MIXED.getDescription();
        List<WorkloadChange> changes = new ArrayList<>();
        for (int seed = 1; seed <= 5; seed++) {
            changes.addAll(WorkloadGenerator.generateWorkload(mixed, seed).changes());
            assertThat(mixed.drawValues(seed).getValue(LoadParameter.GRAPH_SEED))
                    .isNotEqualTo(mixed.drawValues(seed + 1).getValue(LoadParameter.GRAPH_SEED));
            assertThat(mixed.withValue(LoadParameter.DEFECT_RATE, 0.5).drawValues(seed))
                    .isEqualTo(mixed.drawValues(seed).withValue(LoadParameter.DEFECT_RATE, 0.5));
        }

        assertThat(computeDefectShare(changes, defect -> defect.with() != null)).isBetween(0.004, 0.025);
        assertThat(computeDefectShare(changes, defect -> defect.without() != null))
                .isBetween(0.002, 0.02);
        assertThat(computeDefectShare(changes, defect -> defect.probability() != null))
                .isBetween(0.0005, 0.004);
        assertThat(computeDefectShare(changes, defect -> defect.detectFraction() < 0.3))
                .isBetween(0.005, 0.03);
    }

    @Test
    void writesTheLateOutageAndTheHintsToTheHeader(@TempDir Path directory) throws IOException {
        LoadDescription load = Profile.LATE_OUTAGE
                .getDescription()
                .withValues(Map.of(
                        LoadParameter.HOURS, 0.1, LoadParameter.HINT_RATE, 0.5, LoadParameter.HINT_ERROR_RATE, 0.1));
        Path file = directory.resolve("workload.jsonl");

        WorkloadFile.writeWorkload(WorkloadGenerator.generateWorkload(load, 1), file);

        assertThat(WorkloadFile.readWorkload(file).header()).satisfies(header -> {
            assertThat(header.incidents()).containsExactly(new Incident(9000, 10_200, null, 0.8));
            assertThat(header.hints()).isEqualTo(new SimulatedHints(0.5, 0.1));
        });
    }

    @Test
    void refusesAParameterThatItsGeneratorIgnores() {
        assertThatThrownBy(() -> WorkloadGenerator.generateWorkload(
                        Profile.PEAK.getDescription().withValue(LoadParameter.ROOT_EDIT_RATE, 0.1), 1))
                .hasMessage("root_edit_rate requires package_graph");
    }

    private static void assertDefectsCorrelate(List<WorkloadChange> changes, Predicate<WorkloadChange> isAffected) {
        Map<Boolean, Double> defectRates = changes.stream()
                .collect(Collectors.partitioningBy(
                        isAffected, Collectors.averagingDouble(WorkloadGeneratorTest::countDefects)));
        assertThat(defectRates.get(true)).isGreaterThan(3 * defectRates.get(false));
    }

    private static List<WorkloadChange> generateChanges(Profile profile) {
        return WorkloadGenerator.generateWorkload(profile.getDescription(), 1).changes();
    }

    private static List<WorkloadChange> selectInterval(List<WorkloadChange> changes, double startS, double endS) {
        return changes.stream()
                .filter(change -> change.submitS() >= startS && change.submitS() < endS)
                .toList();
    }

    private static double computeMean(List<WorkloadChange> changes, ToDoubleFunction<WorkloadChange> value) {
        return changes.stream().mapToDouble(value).average().orElseThrow();
    }

    private static double computeDefectShare(List<WorkloadChange> changes, Predicate<Defect> filter) {
        return computeMean(
                changes, change -> change.simulation().defects().stream().anyMatch(filter) ? 1 : 0);
    }

    private static double countDefects(WorkloadChange change) {
        return change.simulation().defects().size();
    }
}
