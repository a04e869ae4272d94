package io.mergeq.simulator.whatif;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.mergeq.api.WhatIfReport;
import io.mergeq.api.WhatIfReport.Figures;
import io.mergeq.api.WhatIfReport.Result;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Priority;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryReplayTest {
    @Test
    void matchesTheRecordedRunAndARunAtHalfTheBudget() {
        Workload workload = WorkloadGenerator.generateWorkload(
                Profile.PEAK
                        .getDescription()
                        .withValues(Map.of(
                                LoadParameter.HOURS,
                                3.0,
                                LoadParameter.CHANGES_PER_HOUR,
                                200.0,
                                LoadParameter.BUDGET,
                                120.0)),
                1);
        List<Integer> percentages = new ArrayList<>();

        WhatIfReport report = SimulatedHistory.recordRun(workload)
                .replayBudgets(List.of(60), progress -> percentages.add(progress.progressPercent()));

        assertThat(report.replays()).extracting(Result::budget).containsExactly(60, 120);
        assertFiguresMatch(report.replays().get(1).figures(), report.recorded().figures(), 20);
        assertFiguresMatch(
                report.replays().get(0).figures(),
                SimulatedHistory.recordRun(workload.withBudget(60))
                        .getRecorded()
                        .figures(),
                25);
        assertThat(percentages).isSorted().hasSize(100);
    }

    @Test
    void refusesAPeriodWithFewLandedChanges() {
        assertThatThrownBy(() -> new HistoryReplay(createCluster(List.of()), createChanges(19, "x")))
                .isInstanceOf(HistoryReplay.RefusalException.class)
                .hasMessageContaining("at least 20 landed changes, and the period has 19");
    }

    @Test
    void replaysChangesOnAllTargetsAndAddsTheirAdmissionDelay() {
        WhatIfReport report = replayChanges(List.of(), createChanges(30, ChangeSpec.ALL_TARGETS), 4);

        assertThat(report.recorded()).isEqualTo(new Result(4, new Figures(30, 65_000, 65_000, 65_000, 30), null));
        assertThat(report.replays().get(0).figures().p99Ms()).isEqualTo(65_000);
        assertThat(report.caveats()).containsExactly("Only 30 changes landed, so p99 depends on the slowest few.");
    }

    @Test
    void replaysAPauseOfItsOwnQueueAndWarnsIfTheRecordDiffers() {
        long weekMs = Duration.ofDays(7).toMillis();
        Function<String, WhatIfReport> replayPause = queue -> replayChanges(
                List.of(
                        new RecordedCluster.TimedControl(0, queue, "pause", null),
                        new RecordedCluster.TimedControl(weekMs, queue, "resume", null)),
                createChanges(30, "x"),
                4);

        WhatIfReport paused = replayPause.apply("default");

        assertThat(paused.replays().get(0).figures().p99Ms()).isCloseTo(weekMs, withinPercentage(1));
        assertThat(paused.caveats())
                .anyMatch(caveat -> caveat.contains("p99 is") && caveat.contains("above the recorded one"));
        assertThat(replayPause.apply("tools").replays().get(0).figures().p99Ms())
                .isEqualTo(65_000);
    }

    @Test
    void endsAReplayWhoseBacklogKeepsGrowing() {
        List<RecordedChange> changes = IntStream.range(0, 6_000)
                .mapToObj(index -> createChange(index, 1_000, "t" + index))
                .toList();

        WhatIfReport report = new HistoryReplay(createCluster(Policy.NO_SPECULATION, 100, List.of()), changes)
                .replayBudgets(List.of(1), progress -> {});

        assertThat(report.replays().get(0).failure()).startsWith("the queue does not keep up");
        assertThat(report.replays().get(1).figures().p99Ms()).isEqualTo(65_000);
    }

    private static void assertFiguresMatch(Figures actual, Figures expected, int percentage) {
        assertThat(actual.p50Ms()).isCloseTo(expected.p50Ms(), withinPercentage(percentage));
        assertThat(actual.p99Ms()).isCloseTo(expected.p99Ms(), withinPercentage(percentage));
        assertThat(actual.buildMinutes()).isCloseTo(expected.buildMinutes(), withinPercentage(percentage));
        assertThat(actual.landedCount()).isCloseTo(expected.landedCount(), withinPercentage(2));
    }

    private static WhatIfReport replayChanges(
            List<RecordedCluster.TimedControl> controls, List<RecordedChange> changes, int budget) {
        return new HistoryReplay(createCluster(controls), changes).replayBudgets(List.of(budget), progress -> {});
    }

    /** The budget exceeds the four slots of the farm. */
    private static RecordedCluster createCluster(List<RecordedCluster.TimedControl> controls) {
        return createCluster(Policy.DEFAULT, 4, controls);
    }

    private static RecordedCluster createCluster(
            Policy policy, int slotCount, List<RecordedCluster.TimedControl> controls) {
        return new RecordedCluster(
                policy, List.of(slotCount), 0, 0, null, new TreeMap<>(Map.of(0L, 800)), Map.of(), controls);
    }

    private static List<RecordedChange> createChanges(int count, String target) {
        return IntStream.range(0, count)
                .mapToObj(index -> createChange(index, 100_000, target))
                .toList();
    }

    /** The change waited 5 s for its admission, and landed with a build of 60 s. */
    private static RecordedChange createChange(int index, long intervalMs, String target) {
        long atMs = index * intervalMs;
        return new RecordedChange(
                "c" + index,
                "default",
                "author",
                List.of(target),
                1,
                null,
                Priority.NORMAL,
                index,
                atMs,
                5_000,
                true,
                new RecordedChange.Ending(FinalState.LANDED, atMs + 60_000, 60_000, null, null, null),
                List.of(new RecordedBuild(
                        atMs,
                        60_000,
                        60_000,
                        60_000,
                        60_000,
                        BuildResult.PASSED,
                        true,
                        false,
                        false,
                        List.of(),
                        0,
                        List.of())));
    }
}
