package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.Incident;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadControl;
import io.mergeq.simulator.workload.WorkloadHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The default policy lands a backlog in groups, and the earlier of two changes that fail only together wins. Every run is deterministic. */
class BacklogConflictTest {
    private static final int SEED_COUNT = 4;
    private static final int BUDGET = 8;
    private static final int TARGET_COUNT = 3;
    private static final long RESTART_INTERVAL_MS = 4 * 3_600_000;
    private static final int FAULT_START_S = 3_600;
    private static final int FAULT_END_S = 12 * 3_600;
    /** One build for each change then takes a fifth of the slots. */
    private static final int LIGHT_INTERVAL_S = 600;
    /** Each run of this many changes has one conflict. */
    private static final int RUN_LENGTH = 10;

    enum Scenario {
        BURST(40, 0),
        /** The policy models only the first 200 changes at once. */
        LARGE_BURST(240, 0),
        BURST_WITH_RESTARTS(100, 0),
        OUTAGE(120, LIGHT_INTERVAL_S),
        BROKEN_TARGET(120, LIGHT_INTERVAL_S),
        PAUSE(120, LIGHT_INTERVAL_S),
        /** One build for each change would take over twice the slots. */
        OVERLOAD(240, 60);

        final int changeCount;
        final int intervalS;

        Scenario(int changeCount, int intervalS) {
            this.changeCount = changeCount;
            this.intervalS = intervalS;
        }
    }

    @ParameterizedTest
    @EnumSource(names = "OVERLOAD", mode = EnumSource.Mode.EXCLUDE)
    void earlierChangeWinsEachConflict(Scenario scenario) {
        List<String> wrongOutcomes = new ArrayList<>();
        int groupedRunCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            Workload workload = createWorkload(scenario, seed, /* flakeProbability= */ 0);
            List<LogEvent> events = runWorkload(scenario, workload);
            wrongOutcomes.addAll(listWrongOutcomes(workload, events));
            groupedRunCount += events.stream().anyMatch(BacklogConflictTest::isGroup) ? 1 : 0;
        }

        assertThat(wrongOutcomes).isEmpty();
        assertThat(groupedRunCount).isGreaterThan(SEED_COUNT / 2);
    }

    /** With these seeds, a probe of the earlier change flakes after the conflict has failed other builds. */
    @ParameterizedTest
    @ValueSource(ints = {9, 18})
    void earlierChangeWinsAfterAFlake(int seed) {
        Workload workload = createWorkload(Scenario.BURST, seed, 0.02);

        assertThat(listWrongOutcomes(workload, runWorkload(Scenario.BURST, workload)))
                .isEmpty();
    }

    /** Open bugs: see journal/groups-order.md. */
    @ParameterizedTest
    @CsvSource({"BURST,0.2", "OVERLOAD,0"})
    void earlierChangeWinsAfterTwoFlakesOrUnderOverload(Scenario scenario, double flakeProbability) {
        boolean hasLaterChangeWon = IntStream.rangeClosed(1, 100)
                .mapToObj(seed -> createWorkload(scenario, seed, flakeProbability))
                .anyMatch(workload -> {
                    List<String> landedIds = listLandedIds(runWorkload(scenario, workload));
                    return workload.changes().stream()
                            .anyMatch(change -> landedIds.contains(change.id())
                                    && !change.simulation().defects().isEmpty());
                });

        assertThatThrownBy(() -> assertThat(hasLaterChangeWon).isFalse())
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    private static List<String> listLandedIds(List<LogEvent> events) {
        return events.stream()
                .flatMap(event ->
                        event instanceof LogEvent.ChangeLanded landed ? Stream.of(landed.change()) : Stream.empty())
                .toList();
    }

    private static List<String> listWrongOutcomes(Workload workload, List<LogEvent> events) {
        List<String> landedIds = listLandedIds(events);
        return workload.changes().stream()
                .filter(change -> landedIds.contains(change.id())
                        != change.simulation().defects().isEmpty())
                .map(change -> "seed " + workload.header().seed() + ": " + change.id())
                .toList();
    }

    private static boolean isGroup(LogEvent event) {
        return event instanceof LogEvent.BuildFunded funded
                && funded.members() != null
                && funded.members().size() > 1;
    }

    private static List<LogEvent> runWorkload(Scenario scenario, Workload workload) {
        TransitionConverter converter = new TransitionConverter();
        List<LogEntry> log = new ArrayList<>();
        Simulator.runWorkload(
                workload,
                queue -> createPlanner(scenario, queue),
                transition -> log.addAll(converter.convertTransition(transition)));
        assertThat(HistoryChecker.forSimulation(workload).checkLog(log).violation())
                .isNull();
        return log.stream().map(LogEntry::event).toList();
    }

    private static Planner createPlanner(Scenario scenario, QueueView queue) {
        return scenario == Scenario.BURST_WITH_RESTARTS
                ? new RestartingPlanner(queue, Policy.DEFAULT, RESTART_INTERVAL_MS)
                : Policy.DEFAULT.createPlanner(queue, List.of());
    }

    private static Workload createWorkload(Scenario scenario, int seed, double flakeProbability) {
        Random random = new Random(seed);
        List<WorkloadChange> changes = new ArrayList<>();
        while (changes.size() < scenario.changeCount) {
            addRun(scenario, flakeProbability, random, changes);
        }
        List<Incident> incidents = switch (scenario) {
            case OUTAGE -> List.of(new Incident(FAULT_START_S, FAULT_END_S, null, 0.5));
            case BROKEN_TARGET -> List.of(new Incident(FAULT_START_S, FAULT_END_S, "t0", 0.5));
            default -> List.of();
        };
        List<WorkloadControl> controls = scenario == Scenario.PAUSE
                ? List.of(
                        new WorkloadControl((double) FAULT_START_S, "pause", null),
                        new WorkloadControl((double) FAULT_END_S, "resume", null))
                : List.of();
        return new Workload(
                new WorkloadHeader(WorkloadHeader.FORMAT, "backlog", seed, BUDGET, 30, 0, true, 1, incidents)
                        .withControls(controls),
                changes);
    }

    /** Appends changes of which one conflicts with an earlier one, and at most one other has a defect. */
    private static void addRun(
            Scenario scenario, double flakeProbability, Random random, List<WorkloadChange> changes) {
        int firstIndex = changes.size();
        int winnerIndex = firstIndex + random.nextInt(RUN_LENGTH - 2);
        int loserIndex = winnerIndex + 1 + random.nextInt(2);
        int defectiveIndex = firstIndex + random.nextInt(2 * RUN_LENGTH);
        for (int index = firstIndex; index < firstIndex + RUN_LENGTH; index++) {
            List<String> targets = IntStream.range(0, TARGET_COUNT)
                    .filter(unused -> random.nextBoolean())
                    .mapToObj(target -> "t" + target)
                    .toList();
            targets = index == loserIndex
                    ? changes.get(winnerIndex).targets()
                    : targets.isEmpty() ? List.of("t0") : targets;
            String target = targets.get(random.nextInt(targets.size()));
            List<Defect> defects = index == loserIndex
                    ? List.of(new Defect(target, "c" + winnerIndex, null, 0.5, null))
                    : index == defectiveIndex && index != winnerIndex ? List.of(Defect.of(target)) : List.of();
            changes.add(new WorkloadChange(
                    "c" + index,
                    index * scenario.intervalS,
                    "author",
                    targets,
                    1 + random.nextInt(300),
                    null,
                    null,
                    SimulationSpec.of(720 + random.nextInt(780), flakeProbability, defects)));
        }
    }
}
