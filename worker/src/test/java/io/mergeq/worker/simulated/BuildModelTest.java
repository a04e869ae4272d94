package io.mergeq.worker.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.Incident;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulatedHints;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildModelTest {
    private static final SimulationSpec PASSING = SimulationSpec.of(100, 0, List.of());

    @Test
    void reportsEarliestDefectsOnTheTargetsOfTheHead() {
        SimulationSpec dependency = SimulationSpec.of(
                999,
                0,
                List.of(
                        Defect.of("t1"),
                        new Defect("t3", null, null, 0.5),
                        new Defect("t2", null, null, 0.5),
                        new Defect("other", null, null, 0.1)));

        for (int count = 0; count <= 3; count++) {
            SimulationSpec head =
                    PASSING.withEnvironment(new SimulationEnvironment(0, null, 30, count, List.of(), null));
            BuildReport expected = new BuildReport(
                    BuildResult.FAILED, List.of("t2", "t3", "t1").subList(0, count), "");
            assertThat(computeBuild(0, Set.of(), dependency, head.withSpeedup(10)))
                    .isEqualTo(new SimulatedBuild(expected, Duration.ofSeconds(5), Duration.ofSeconds(3)));
        }
    }

    @ParameterizedTest
    @CsvSource({"0,,FAILED", "Landed,,FAILED", "Absent,,PASSED", ",0,PASSED", ",Landed,PASSED", ",Absent,FAILED"})
    void resolvesReferencesAgainstTreeAndMainline(String with, String without, BuildResult expected) {
        SimulationSpec head = SimulationSpec.of(100, 0, List.of(new Defect("t1", with, without, 1)))
                .withIdPrefix("c");

        assertThat(SimulationPayloads.toPayload(head).references())
                .containsExactly(new ChangeId("c" + (with == null ? without : with)));
        assertThat(computeBuild(0, Set.of(new ChangeId("cLanded")), PASSING, head)
                        .report()
                        .result())
                .isEqualTo(expected);
    }

    @Test
    void derivesFlakesFromSha256OfSeedWorkloadIdAndOrdinal() {
        SimulationSpec head = SimulationSpec.of(100, 0.5, List.of())
                .withEnvironment(new SimulationEnvironment(7, "original", 0, 1, List.of(), null));

        assertThat(IntStream.range(0, 10)
                        .mapToObj(ordinal -> String.join(
                                "",
                                computeBuild(ordinal, Set.of(), head).report().failedTargets())))
                .containsExactly("t1", "", "", "", "t2", "", "", "t1", "t1", "t3");
    }

    @Test
    void variesDurationsAndFailsFlakesEarlyWhenConfigured() {
        assertDurationRange(
                new SimulationSpec(100, 0, null, List.of(), 0.4, 0.1, SimulationEnvironment.DEFAULT), 60, 140);
        assertDurationRange(
                new SimulationSpec(100, 1, null, List.of(), 0, 0.1, SimulationEnvironment.DEFAULT), 10, 100);
    }

    @Test
    void derivesIntermittentDefectsFromSha256OfTheBuildAndTheirChange() {
        SimulationSpec dependency = SimulationSpec.of(100, 0, List.of(new Defect("t1", null, null, 1, 0.5)));
        SimulationSpec head = PASSING.withEnvironment(new SimulationEnvironment(7, null, 0, 1, List.of(), null));

        assertThat(IntStream.range(0, 10)
                        .filter(ordinal -> computeBuild(ordinal, Set.of(), dependency, head)
                                        .report()
                                        .result()
                                == BuildResult.FAILED))
                .containsExactly(0, 1, 4, 7, 8);
    }

    @ParameterizedTest
    @CsvSource({
        "SPECULATIVE, t1, 999, FAILED, t1, 10000",
        "SPECULATIVE, t1, 1000, FAILED, t1, 5000",
        "SPECULATIVE, t1, 2000, FAILED, '', 5000",
        "MAINLINE_CHECK, t1, 999, PASSED, '', 111000",
        "MAINLINE_CHECK, t2, 1000, PASSED, '', 111000",
        "MAINLINE_CHECK, *, 1000, FAILED, t1, 55500",
        "MAINLINE_CHECK, t2, 2999, FAILED, '', 55500",
        "MAINLINE_CHECK, t1, 3000, PASSED, '', 111000"
    })
    void failsBuildsThatAreFundedDuringAnIncident(
            BuildKind kind,
            String target,
            long elapsedMs,
            BuildResult expectedResult,
            String expectedTarget,
            long expectedDurationMs) {
        long originMs = 1_800_000_000_000L;
        SimulatedFarm farm = new SimulatedFarm(
                1_110, 0, List.of(new Incident(10, 30, "t1", 0.5), new Incident(20, 30, null, 0.5)), null, null, false);
        SimulationSpec spec = SimulationSpec.of(100, 1, List.of(Defect.of("t1")))
                .withEnvironment(new SimulationEnvironment(0, null, 0, 1, List.of(), farm))
                .withSpeedup(10)
                .withOrigin(originMs);
        List<BuildRequest.TreeChange> tree =
                List.of(new BuildRequest.TreeChange(new ChangeId("c"), SimulationPayloads.toPayload(spec)));

        SimulatedBuild build = BuildModel.computeBuild(
                new BuildRequest(
                        new BuildId(1),
                        kind,
                        0,
                        List.of(target),
                        tree,
                        Set.of(),
                        null,
                        List.of(),
                        originMs + elapsedMs,
                        null),
                change -> SimulationPayloads.fromPayload(change.payload()));

        assertThat(build.report().result()).isEqualTo(expectedResult);
        assertThat(String.join("", build.report().failedTargets())).isEqualTo(expectedTarget);
        assertThat(build.duration()).hasMillis(expectedDurationMs);
    }

    @ParameterizedTest
    @CsvSource({"head,t1,,FAILED", "other,t1,,PASSED", "head,t9,,PASSED", "head,t1,1,PASSED"})
    void landedConflictFailsTheChangeThatItNames(String with, String target, Double probability, BuildResult expected) {
        SimulationSpec landed =
                SimulationSpec.of(100, 0, List.of(new Defect(target, with, null, 0.5, probability), Defect.of("t1")));
        BuildRequest request = new BuildRequest(
                new BuildId(1),
                BuildKind.SPECULATIVE,
                0,
                List.of("t1"),
                List.of(new BuildRequest.TreeChange(new ChangeId("head"), SimulationPayloads.toPayload(PASSING))),
                Set.of(),
                null,
                List.of(new BuildRequest.TreeChange(new ChangeId("landed"), SimulationPayloads.toPayload(landed))),
                0,
                null);

        SimulatedBuild build =
                BuildModel.computeBuild(request, change -> SimulationPayloads.fromPayload(change.payload()));

        assertThat(build.report().result()).isEqualTo(expected);
        assertThat(build.duration()).hasSeconds(expected == BuildResult.FAILED ? 50 : 100);
    }

    @Test
    void hintsNameTheCausesOfADefectAtTheConfiguredRates() {
        SimulationSpec conflicting = SimulationSpec.of(100, 0, List.of(new Defect("t1", "c0", null, 1)));
        List<Set<ChangeId>> hints = new ArrayList<>();
        for (int seed = 0; seed < 2_000; seed++) {
            SimulationSpec head = PASSING.withEnvironment(createHintEnvironment(seed, 0.5, 0.2));
            List<ChangeId> first = computeBuild(0, Set.of(), PASSING, conflicting, head)
                    .report()
                    .hintedChanges();
            assertThat(computeBuild(1, Set.of(), PASSING, conflicting, head)
                            .report()
                            .hintedChanges())
                    .isEqualTo(first);
            hints.add(Set.copyOf(first));
        }

        assertThat(Collections.frequency(hints, Set.of())).isBetween(920, 1_080);
        assertThat(Collections.frequency(hints, Set.of(new ChangeId("c0"), new ChangeId("c1"))))
                .isBetween(720, 880);
        assertThat(Collections.frequency(hints, Set.of(new ChangeId("c2")))).isBetween(150, 250);
    }

    @ParameterizedTest
    @CsvSource({"0,0", "1,1"})
    void flakeHasOnlyWrongHints(double errorRate, int expectedCount) {
        SimulationSpec head =
                SimulationSpec.of(100, 1, List.of()).withEnvironment(createHintEnvironment(1, 1, errorRate));

        assertThat(computeBuild(0, Set.of(), PASSING, head).report().hintedChanges())
                .hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({",200", "0.5,250", "0,300"})
    void groupTakesTheFixedShareOfItsLongestMemberPlusTheWorkOfItsTargets(Double fixedCostShare, long expectedS) {
        SimulationEnvironment environment = new SimulationEnvironment(
                0, null, 0, 1, List.of(), new SimulatedFarm(1_110, 0, List.of(), null, fixedCostShare, false));
        SimulationSpec spec = SimulationSpec.of(200, 0, List.of()).withEnvironment(environment);

        assertThat(computeGroup(0, spec, spec).duration()).hasSeconds(expectedS);
    }

    @Test
    void memberOfAGroupFlakesByItsOwnOrdinalOnItsOwnTargets() {
        SimulationSpec flaky = SimulationSpec.of(100, 0.5, List.of());
        List<BuildReport> reports = IntStream.range(0, 40)
                .mapToObj(ordinal -> computeGroup(ordinal, flaky, PASSING).report())
                .toList();

        assertThat(reports)
                .map(BuildReport::result)
                .isEqualTo(IntStream.range(0, 40)
                        .mapToObj(ordinal ->
                                computeBuild(ordinal, Set.of(), flaky).report().result())
                        .toList());
        assertThat(reports).flatMap(BuildReport::failedTargets).containsOnly("t1", "t2");
    }

    @Test
    void buildWithTestReportsContinuesAndReportsEachFailure() {
        SimulationSpec dependency = SimulationSpec.of(100, 0, List.of(new Defect("t2", null, null, 0.5)));
        SimulationSpec head =
                withTestReports(SimulationSpec.of(100, 0, List.of(new Defect("t2", null, null, 0.2))), List.of());

        SimulatedBuild build = computeBuild(0, Set.of(), dependency, head);

        // The indexes are the first four bytes of SHA-256 of "c1:t2" and "c0:t2", modulo 20.
        FailedTest first = new FailedTest("t2", "t2#test0", "");
        FailedTest second = new FailedTest("t2", "t2#test15", "");
        assertThat(build.failures())
                .containsExactly(
                        new SimulatedBuild.TimedFailure(Duration.ofSeconds(20), first),
                        new SimulatedBuild.TimedFailure(Duration.ofSeconds(50), second));
        assertThat(build.duration()).hasSeconds(100);
        assertThat(build.report().failedTargets()).containsExactly("t2");
        assertThat(build.report().testResults())
                .isEqualTo(new TestResults(List.of(first, second), List.of("t1", "t3"), true, true));
    }

    @Test
    void flakeFailsOneOfTheFirstTwoTests() {
        SimulationSpec head = withTestReports(SimulationSpec.of(100, 1, List.of()), List.of());

        assertThat(IntStream.range(0, 40).mapToObj(ordinal -> computeBuild(ordinal, Set.of(), head)))
                .flatMap(build -> build.report().testResults().failedTests())
                .map(test -> test.name().substring(test.target().length()))
                .containsOnly("#test0", "#test1");
    }

    @Test
    void outageEndsABuildWithTestReportsAndPassesNoTarget() {
        SimulationSpec head =
                withTestReports(PASSING, List.of(new Incident(0, 9, "t1", 0.1), new Incident(0, 9, null, 0.3)));

        SimulatedBuild build = computeBuild(0, Set.of(), head);

        assertThat(build.duration()).hasSeconds(30);
        assertThat(build.report().testResults())
                .isEqualTo(new TestResults(List.of(new FailedTest("t1", "", "")), List.of(), true, false));
    }

    private static SimulationSpec withTestReports(SimulationSpec spec, List<Incident> incidents) {
        return spec.withEnvironment(new SimulationEnvironment(
                0, null, 0, 1, List.of(), new SimulatedFarm(1_110, 0, incidents, null, null, true)));
    }

    /** Builds c0 on t1 and t2 together with c1 on t2 and t3. */
    private static SimulatedBuild computeGroup(int firstOrdinal, SimulationSpec first, SimulationSpec second) {
        BuildRequest request = createRequest(0, Set.of(), first, second)
                .withGroupMembers(List.of(
                        new BuildRequest.Member(new ChangeId("c0"), firstOrdinal, List.of("t1", "t2")),
                        new BuildRequest.Member(new ChangeId("c1"), 0, List.of("t2", "t3"))));
        return BuildModel.computeBuild(request, change -> SimulationPayloads.fromPayload(change.payload()));
    }

    private static SimulationEnvironment createHintEnvironment(long seed, double rate, double errorRate) {
        return new SimulationEnvironment(
                seed,
                null,
                0,
                1,
                List.of(),
                new SimulatedFarm(1_110, 0, List.of(), new SimulatedHints(rate, errorRate), null, false));
    }

    private static void assertDurationRange(SimulationSpec head, long minimumS, long maximumS) {
        List<Long> durationsS = IntStream.range(0, 200)
                .mapToObj(ordinal ->
                        computeBuild(ordinal, Set.of(), head).duration().toSeconds())
                .toList();
        assertThat(Collections.min(durationsS)).isBetween(minimumS, minimumS + 5);
        assertThat(Collections.max(durationsS)).isBetween(maximumS - 5, maximumS);
    }

    /** Builds targets t1 to t3 on a tree of the changes c0, c1 and so on, the last of which is the head. */
    private static SimulatedBuild computeBuild(int ordinal, Set<ChangeId> landed, SimulationSpec... specs) {
        return BuildModel.computeBuild(
                createRequest(ordinal, landed, specs), change -> SimulationPayloads.fromPayload(change.payload()));
    }

    private static BuildRequest createRequest(int ordinal, Set<ChangeId> landed, SimulationSpec... specs) {
        List<BuildRequest.TreeChange> tree = IntStream.range(0, specs.length)
                .mapToObj(index -> new BuildRequest.TreeChange(
                        new ChangeId("c" + index), SimulationPayloads.toPayload(specs[index])))
                .toList();
        return new BuildRequest(
                new BuildId(1), BuildKind.SPECULATIVE, ordinal, List.of("t1", "t2", "t3"), tree, landed);
    }
}
