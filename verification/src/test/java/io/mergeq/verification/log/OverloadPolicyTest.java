package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.api.simulation.Incident;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.Policy;
import io.mergeq.planner.adaptive.AdaptivePlanner;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates the default policy on a farm that cannot give each change a build. Every run is deterministic. */
class OverloadPolicyTest {
    private static final int HOUR_S = 3_600;
    private static final long RESTART_INTERVAL_MS = 2_500_000;

    /** 240 changes an hour need 74 slots for one build each. */
    private static final Map<LoadParameter, Double> OVERLOAD =
            Map.of(LoadParameter.CHANGES_PER_HOUR, 240.0, LoadParameter.BUDGET, 60.0, LoadParameter.HOURS, 3.0);

    private record Run(Metrics metrics, List<LogEntry> log) {
        /** Returns the times at which groups, and probes with several members, were funded. */
        List<Double> listGroupTimesS() {
            return log.stream()
                    .filter(entry -> entry.event() instanceof LogEvent.BuildFunded funded
                            && funded.members() != null
                            && funded.members().size() > 1)
                    .map(LogEntry::timeS)
                    .toList();
        }
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "PEAK",
                "FLAKY",
                "PREREQUISITES",
                "LONG_STACKS",
                "MULTI_TARGET_FAILURES",
                "LAYERED",
                "INTERMITTENT",
                "LATE_OUTAGE"
            })
    void keepsEveryPromiseWithGroups(Profile profile) {
        Run run = runWorkload(describeOverload(profile), 1, OverloadPolicyTest::createDefaultPlanner);

        assertThat(run.listGroupTimesS()).isNotEmpty();
        assertThat(run.metrics.falseRejections()).isLessThanOrEqualTo(1);
    }

    @Test
    void landsSoonerThanWithOneBuildPerChange() {
        LoadDescription load = describeOverload(Profile.PEAK).withValue(LoadParameter.HOURS, 6);

        Metrics grouped = runWorkload(load, 1, OverloadPolicyTest::createDefaultPlanner).metrics;
        Metrics single =
                runWorkload(load, 1, queue -> new AdaptivePlanner(queue, List.of(), PlannerParameters.DEFAULT)).metrics;

        assertThat(grouped.p99Min()).isLessThan(0.75 * single.p99Min());
    }

    @Test
    void verifiesTheMembersOfAFailedProbeWhoseTargetsHavePassed() {
        LoadDescription load = describeOverload(Profile.PEAK)
                .withValues(Map.of(LoadParameter.BUDGET, 40.0, LoadParameter.DEFECT_RATE, 0.1));

        Metrics withReports = runWorkload(
                        load.withValue(LoadParameter.TEST_REPORTS, 1), 1, OverloadPolicyTest::createDefaultPlanner)
                .metrics;
        Metrics withoutReports = runWorkload(load, 1, OverloadPolicyTest::createDefaultPlanner).metrics;

        assertThat(withReports.p99Min()).isLessThan(0.8 * withoutReports.p99Min());
        assertThat(withReports.falseRejections()).isZero();
    }

    @Test
    void holdsNoChangeIfATrialShowsThatGroupsShareLittleWork() {
        LoadDescription load = describeOverload(Profile.PEAK)
                .withValues(Map.of(LoadParameter.FIXED_COST_SHARE, 0.3, LoadParameter.BUDGET, 80.0));

        Run run = runWorkload(load, 1, OverloadPolicyTest::createDefaultPlanner);

        assertThat(run.listGroupTimesS()).isNotEmpty();
        assertThat(run.log.stream().map(LogEntry::event))
                .noneMatch(event -> event instanceof LogEvent.ChangeHeld held
                        && held.reason().equals("unverified"));
    }

    @Test
    void formsNoGroupWhileSlotsArePlentiful() {
        Run run = runWorkload(
                describeOverload(Profile.PEAK).withValue(LoadParameter.BUDGET, 160),
                1,
                OverloadPolicyTest::createDefaultPlanner);

        assertThat(run.listGroupTimesS()).isEmpty();
    }

    @Test
    void stopsFormingGroupsAfterABurst() {
        LoadDescription load = Profile.PEAK
                .getDescription()
                .withValues(Map.of(
                        LoadParameter.CHANGES_PER_HOUR, 60.0,
                        LoadParameter.BUDGET, 60.0,
                        LoadParameter.HOURS, 9.0,
                        LoadParameter.EPISODE_RATE_FACTOR, 15.0,
                        LoadParameter.EPISODE_INTERVAL_S, 86_400.0));

        assertThat(runWorkload(load, 1, OverloadPolicyTest::createDefaultPlanner)
                        .listGroupTimesS())
                .isNotEmpty()
                .allMatch(timeS -> timeS > 1.5 * HOUR_S && timeS < 6 * HOUR_S);
    }

    @Test
    void stopsFormingGroupsThatTakeAsLongAsTheirMembersTogether() {
        LoadDescription load = describeOverload(Profile.PEAK)
                .withValues(Map.of(LoadParameter.FIXED_COST_SHARE, 0.1, LoadParameter.HOURS, 4.0));

        assertThat(runWorkload(load, 1, OverloadPolicyTest::createDefaultPlanner)
                        .listGroupTimesS())
                .isNotEmpty()
                .allMatch(timeS -> timeS < 2 * HOUR_S);
    }

    @Test
    void blamesNoChangeForAnOutageOrABrokenTarget() {
        LoadDescription load = describeOverload(Profile.INCIDENTS).withValue(LoadParameter.HOURS, 5);

        Metrics metrics = runWorkload(load, 1, OverloadPolicyTest::createDefaultPlanner).metrics;

        assertThat(metrics.falseRejections()).isZero();
        assertThat(metrics.p99Min()).isLessThan(200);
    }

    /** Only such a build can show that a change is the fix, because any other change in its tree may be defective. */
    @Test
    void buildsEachChangeAloneWhileTheMainlineIsBroken() {
        int repairS = 48 * HOUR_S;
        WorkloadHeader header = new WorkloadHeader(
                WorkloadHeader.FORMAT, "broken", 1, 4, 30, 0, true, 1, List.of(new Incident(0, repairS, "t", 1)));
        List<WorkloadChange> changes = IntStream.range(0, 80)
                .mapToObj(index -> new WorkloadChange(
                        "c" + index,
                        10 * index,
                        "author",
                        List.of("t"),
                        10,
                        null,
                        null,
                        SimulationSpec.of(900, 0, List.of())))
                .toList();

        Run run = runWorkload(new Workload(header, changes), OverloadPolicyTest::createDefaultPlanner);

        assertThat(run.listGroupTimesS()).isNotEmpty();
        assertThat(run.log.stream()
                        .filter(entry -> entry.timeS() < repairS)
                        .map(LogEntry::event)
                        .flatMap(event -> event instanceof LogEvent.BuildFunded funded
                                        && (funded.members() == null
                                                || funded.members().size() == 1)
                                        && funded.assumesLanded().isEmpty()
                                ? Stream.of(funded.head())
                                : Stream.empty()))
                .containsAll(changes.stream().map(WorkloadChange::id).toList());
    }

    /** In this workload, a group fails for a conflict that no cause of the model describes. */
    @Test
    void splitsAGroupThatKeepsFailingWithoutASuspect() {
        LoadDescription load = Profile.OPAQUE
                .getDescription()
                .withValues(Map.of(
                        LoadParameter.CHANGES_PER_HOUR,
                        40.0,
                        LoadParameter.BUDGET,
                        10.0,
                        LoadParameter.TARGET_COUNT,
                        8.0,
                        LoadParameter.CONFLICT_RATE,
                        0.03));

        Map<List<String>, Long> buildCounts =
                runWorkload(load, 17, OverloadPolicyTest::createDefaultPlanner).log.stream()
                        .map(LogEntry::event)
                        .flatMap(event -> event instanceof LogEvent.BuildFunded funded
                                        && funded.members() != null
                                        && funded.members().size() > 1
                                ? Stream.of(funded.members())
                                : Stream.empty())
                        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

        assertThat(buildCounts.values()).isNotEmpty().allMatch(count -> count < 24);
    }

    /** Most changes share a target, so the changes that await their verdicts depend on each other. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void drainsASmallFarmWhoseFailuresNameNoTarget(long seed) {
        LoadDescription load = Profile.OPAQUE
                .getDescription()
                .withValues(Map.of(
                        LoadParameter.CHANGES_PER_HOUR, 40.0,
                        LoadParameter.BUDGET, 10.0,
                        LoadParameter.TARGET_COUNT, 8.0,
                        LoadParameter.DEFECT_RATE, 0.15));

        assertThat(runWorkload(load, seed, OverloadPolicyTest::createDefaultPlanner)
                        .listGroupTimesS())
                .isNotEmpty();
    }

    @Test
    void newPlannerContinuesFromTheStateOfTheQueue() {
        LoadDescription load = describeOverload(Profile.PEAK).withValue(LoadParameter.HOURS, 6);

        Metrics restarted = runWorkload(
                        load, 1, queue -> new RestartingPlanner(queue, Policy.DEFAULT, RESTART_INTERVAL_MS))
                .metrics;

        assertThat(restarted.p50Min())
                .isLessThan(1.5
                        * runWorkload(load, 1, OverloadPolicyTest::createDefaultPlanner)
                                .metrics
                                .p50Min());
    }

    @Test
    void backlogWithoutFailuresLandsInOrderOfAcceptanceOnItsTarget() {
        // The probes of the later changes end first.
        List<WorkloadChange> changes = IntStream.range(0, 40)
                .mapToObj(index -> new WorkloadChange(
                        "c" + (10 + index),
                        0,
                        "author",
                        List.of("t"),
                        10,
                        null,
                        null,
                        SimulationSpec.of(1_500 - 30 * index, 0, List.of())))
                .toList();
        WorkloadHeader header = new WorkloadHeader(WorkloadHeader.FORMAT, "backlog", 1, 8, 30, 0, true, 1, List.of());

        Run run = runWorkload(new Workload(header, changes), OverloadPolicyTest::createDefaultPlanner);

        assertThat(run.listGroupTimesS()).isNotEmpty();
        assertThat(run.log.stream()
                        .map(LogEntry::event)
                        .filter(LogEvent.ChangeLanded.class::isInstance)
                        .map(event -> ((LogEvent.ChangeLanded) event).change()))
                .hasSize(40)
                .isSorted();
    }

    @Test
    void anotherPolicyReleasesTheUnverifiedChanges() {
        Run run = runWorkload(
                describeOverload(Profile.PEAK).withValue(LoadParameter.HOURS, 1),
                1,
                queue -> new RestartingPlanner(queue, Policy.SINGLE_PATH, RESTART_INTERVAL_MS));

        assertThat(run.listGroupTimesS()).isNotEmpty();
        assertThat(run.metrics.landed()).isGreaterThan(run.metrics.changes() / 2);
    }

    private static Planner createDefaultPlanner(QueueView queue) {
        return Policy.DEFAULT.createPlanner(queue, List.of());
    }

    private static LoadDescription describeOverload(Profile profile) {
        return profile.getDescription().withValues(OVERLOAD);
    }

    /** Fails if the queue stalls, or its log breaks a promise. */
    private static Run runWorkload(LoadDescription load, long seed, Function<QueueView, Planner> createPlanner) {
        return runWorkload(WorkloadGenerator.generateWorkload(load, seed), createPlanner);
    }

    private static Run runWorkload(Workload workload, Function<QueueView, Planner> createPlanner) {
        TransitionConverter converter = new TransitionConverter();
        List<LogEntry> log = new ArrayList<>();
        Metrics metrics = Simulator.runWorkload(
                workload, createPlanner, transition -> log.addAll(converter.convertTransition(transition)));
        assertThat(HistoryChecker.forSimulation(workload).checkLog(log).violation())
                .isNull();
        return new Run(metrics, log);
    }
}
