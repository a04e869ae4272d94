package io.mergeq.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadHeader;
import io.mergeq.verification.log.HistoryChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplayLogTest {
    private static final Workload WORKLOAD = new Workload(
            new WorkloadHeader(WorkloadHeader.FORMAT, "test", 1, 10, 30, 0, true, 1, List.of()),
            List.of(new WorkloadChange(
                    "a", 100, "author", List.of("x"), 1, null, null, SimulationSpec.of(60, 0, List.of()))));
    private static final List<SubmitTimings.Timing> TIMINGS = List.of(new SubmitTimings.Timing(1, 1, 1.01));

    @Test
    void mapsOwnEventsToWorkloadIdsAndTime() {
        List<LogEntry> converted = new ArrayList<>();
        WorkloadTimeConverter converter =
                new WorkloadTimeConverter(100, new SubmitTimings(1000, TIMINGS)::estimateClusterStartS, converted::add);
        ReplayLog log = new ReplayLog(WORKLOAD, "run-", 20, converter::addEntry, build -> {});
        List<LogEntry> verdicts = new ArrayList<>();
        Stream.of(
                        new LogEntry(1001, new LogEvent.ChangeAccepted("run-a", null, null, null, null)),
                        new LogEntry(
                                1002,
                                new LogEvent.BuildFunded(
                                        "b1", "run-a", "speculative", List.of("other-a"), List.of(), null, null)),
                        new LogEntry(1003, new LogEvent.ChangeCancelled("other-a", null)),
                        new LogEntry(1004, new LogEvent.ChangeCancelled("run-a", null)))
                .forEach(entry -> log.addEntry(entry, verdicts::add));
        assertThat(log.isComplete()).isFalse();
        log.addEntry(
                new LogEntry(1005, new LogEvent.BuildFinished("b1", "run-a", "cancelled", null, null, null, null)),
                verdicts::add);

        assertThat(log.isComplete()).isTrue();
        assertThat(verdicts).extracting(entry -> entry.event().findChangeId()).containsExactly("run-a");
        converter.flushEntries();
        assertThat(converted)
                .containsExactly(
                        new LogEntry(0, new LogEvent.BudgetChanged(20, null)),
                        new LogEntry(100, new LogEvent.ChangeAccepted("a", null, null, null, null)),
                        new LogEntry(
                                200,
                                new LogEvent.BuildFunded("b1", "a", "speculative", List.of(), List.of(), null, null)),
                        new LogEntry(400, new LogEvent.ChangeCancelled("a", null)),
                        new LogEntry(500, new LogEvent.BuildFinished("b1", "a", "cancelled", null, null, null, null)));
    }

    @Test
    void ownChangeLandsFromAGroupWhoseHeadBelongsToAnotherClient() {
        HistoryChecker checker = HistoryChecker.forReplay(WORKLOAD, 1);
        ReplayLog log = new ReplayLog(WORKLOAD, "", 20, checker::checkEntry, checker::addPartialPath);
        Stream.of(
                        new LogEvent.ChangeAccepted("a", null, null, null, null),
                        new LogEvent.ChangeAccepted("other", null, null, null, null),
                        new LogEvent.BuildFunded(
                                "b1",
                                "other",
                                "speculative",
                                List.of(),
                                List.of(),
                                null,
                                null,
                                null,
                                List.of("a", "other"),
                                null,
                                null),
                        new LogEvent.BuildFinished("b1", "other", "passed", null, null, null, null),
                        new LogEvent.ChangeLanded("a", "b1", 0L),
                        new LogEvent.ChangeLanded("other", "b1", 1L))
                .forEach(event -> log.addEntry(new LogEntry(100, event), verdict -> {}));

        assertThat(log.isComplete()).isTrue();
        assertThat(checker.finishCheck().violation()).isNull();
    }

    @Test
    void pathsThatDifferOnlyInAnotherClientsChangeAreNoDuplicates() {
        HistoryChecker checker = HistoryChecker.forReplay(WORKLOAD, 1);
        ReplayLog log = new ReplayLog(WORKLOAD, "", 20, checker::checkEntry, checker::addPartialPath);
        Stream.of(
                        new LogEvent.ChangeAccepted("a", null, null, null, null),
                        new LogEvent.BuildFunded("b1", "a", "speculative", List.of(), List.of(), null, null),
                        new LogEvent.ChangeAccepted("urgent", null, null, null, null),
                        new LogEvent.ChangeMoved("urgent", "a"),
                        new LogEvent.BuildFunded("b2", "a", "speculative", List.of("urgent"), List.of(), null, null),
                        new LogEvent.ChangeMoved("a", "urgent"))
                .forEach(event -> log.addEntry(new LogEntry(100, event), verdict -> {}));
        assertThat(checker.getReport().violation()).isNull();

        log.addEntry(
                new LogEntry(100, new LogEvent.BuildFunded("b3", "a", "speculative", List.of(), List.of(), null, null)),
                verdict -> {});
        assertThat(checker.getReport().violation().message()).isEqualTo("build b3 duplicates b1");
    }

    @Test
    void streamsEntriesWithOneOriginOnceTheBufferIsFull() {
        List<LogEntry> converted = new ArrayList<>();
        WorkloadTimeConverter converter = new WorkloadTimeConverter(2, acceptedS -> acceptedS.get(0), converted::add);
        int lastIndex = WorkloadTimeConverter.MAX_BUFFERED_ENTRIES;
        for (int index = 0; index <= lastIndex; index++) {
            converter.addEntry(new LogEntry(1000 + index, new LogEvent.ChangeAccepted("a", null, null, null, null)));
        }
        assertThat(converted).hasSize(lastIndex + 1);
        assertThat(converted.get(lastIndex).timeS()).isEqualTo(2.0 * lastIndex);
    }

    @Test
    void batchesDueSubmissionsUpToTheNextCancellation() {
        List<WorkloadChange> changes = Stream.of(1, 2, 3, 4)
                .map(timeS -> new WorkloadChange(
                        "c" + timeS,
                        timeS,
                        "author",
                        List.of("x"),
                        1,
                        null,
                        timeS == 1 ? 3.5 : null,
                        SimulationSpec.of(60, 0, List.of())))
                .toList();
        RequestSchedule schedule = new RequestSchedule(new Workload(WORKLOAD.header(), changes), "", 1);
        assertThat(schedule.findBatchEnd(0, 2.5)).isEqualTo(2);
        assertThat(schedule.findBatchEnd(0, 9)).isEqualTo(3);
        assertThat(schedule.findBatchEnd(3, 9)).isEqualTo(4);
        assertThat(schedule.findBatchEnd(4, 9)).isEqualTo(5);
    }

    @Test
    void correctsClockSkewToWithinOneRoundTrip() {
        for (double skewS : new double[] {-3600, 0, 3600}) {
            assertThat(new SubmitTimings(10_000 + skewS, TIMINGS).estimateClusterStartS(List.of(10_001.005)))
                    .isCloseTo(10_000, within(0.01));
        }
    }
}
