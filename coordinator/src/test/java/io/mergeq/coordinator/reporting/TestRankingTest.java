package io.mergeq.coordinator.reporting;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.TestStatistics.FlakyTest;
import io.mergeq.coordinator.reporting.TestRuns.Cause;
import io.mergeq.coordinator.reporting.TestRuns.Failure;
import io.mergeq.coordinator.reporting.TestRuns.Run;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TestRankingTest {
    private final List<TestRuns> changes = new ArrayList<>();
    private long timeMs;

    @Test
    void countsEveryFailureOfAFlakyTestAndOnlyTheRunsOfItsTarget() {
        addChange("proof", createFailure("flaky", Cause.FLAKE, 10), createPass("t"));
        addChange("refuted", createFailure("flaky", Cause.UNKNOWN, 20), createPass("t"));
        addChange("unrelated", createPass("u"));

        assertThat(rankTests()).containsExactly(new FlakyTest("flaky", List.of("t"), 4, 2, 30, 1, 0, "refuted"));
    }

    @Test
    void ranksByCostAndNotByCount() {
        addChange(
                "a",
                createFailure("frequent", Cause.FLAKE, 1),
                createFailure("frequent", Cause.FLAKE, 1),
                createPass("t"));
        addChange("b", createFailure("slow", Cause.FLAKE, 100), createPass("t"));

        assertThat(rankTests()).map(FlakyTest::name).containsExactly("slow", "frequent");
    }

    @Test
    void omitsTheFailuresOfADefectInItsOwnBuildsAndInThoseOfItsDependents() {
        addChange("proof", createFailure("flaky", Cause.FLAKE, 10), createPass("t"));
        Run own = createFailure("flaky", Cause.OWN_DEFECT, 10);
        Run dependent = createFailure("flaky", Cause.UNKNOWN, 10);
        addChange("defect", own, createFailure("stable", Cause.OWN_DEFECT, 10));
        addChange("dependent", dependent, createPass("t"));

        assertThat(rankTests())
                .map(test -> test.name() + " " + test.flakeCount())
                .containsExactly("flaky 1");
    }

    @Test
    void omitsTheFailuresOfABreakage() {
        addChange("proof", createFailure("flaky", Cause.FLAKE, 10), createPass("t"));
        for (int index = 0; index < 9; index++) {
            addChange("c" + index, createFailure("flaky", Cause.UNKNOWN, 10));
        }

        assertThat(rankTests()).containsExactly(new FlakyTest("flaky", List.of("t"), 11, 1, 10, 1, 9, "c8"));
    }

    private List<FlakyTest> rankTests() {
        return new TestRanking(changes).rankTests();
    }

    private void addChange(String id, Run... runs) {
        long endMs = runs[runs.length - 1].endedAtMs();
        changes.add(new TestRuns(id, runs[0].fundedAtMs(), endMs, endMs, List.of(runs)));
    }

    private Run createPass(String target) {
        return new Run(timeMs, ++timeMs, 1, true, List.of(target), List.of(), 0, List.of(target));
    }

    private Run createFailure(String test, Cause cause, long durationMs) {
        long fundedAtMs = timeMs;
        timeMs += durationMs;
        return new Run(
                fundedAtMs,
                timeMs,
                durationMs,
                false,
                List.of("t"),
                List.of(new Failure(test, "t", cause)),
                1,
                List.of("t"));
    }
}
