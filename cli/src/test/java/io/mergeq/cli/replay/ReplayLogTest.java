package io.mergeq.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplayLogTest {
    private static final Workload WORKLOAD = new Workload(
            new WorkloadHeader(WorkloadHeader.FORMAT, "test", 1, 10, 30, 0, true, 1),
            List.of(new WorkloadChange(
                    "a", 100, "author", List.of("x"), 1, null, null, SimulationSpec.of(60, 0, List.of()))));
    private static final List<SubmitTimings.Timing> TIMINGS = List.of(new SubmitTimings.Timing(1, 1, 1.01));

    @Test
    void mapsOwnEventsToWorkloadIdsAndTime() {
        ReplayLog log = new ReplayLog(WORKLOAD, "run-", 20);
        List<LogEntry> verdicts = new ArrayList<>();
        Stream.of(
                        new LogEntry(1001, new LogEvent.ChangeAccepted("run-a", null, null, null)),
                        new LogEntry(
                                1002,
                                new LogEvent.BuildFunded(
                                        "b1", "run-a", "speculative", List.of("other-a"), List.of(), null, null)),
                        new LogEntry(1003, new LogEvent.ChangeCancelled("other-a", null)),
                        new LogEntry(1004, new LogEvent.ChangeCancelled("run-a", null)))
                .forEach(entry -> log.addEntry(entry, verdicts::add));
        assertThat(log.isComplete()).isFalse();
        log.addEntry(
                new LogEntry(1005, new LogEvent.BuildFinished("b1", "run-a", "cancelled", null, null)), verdicts::add);

        assertThat(log.isComplete()).isTrue();
        assertThat(verdicts).extracting(entry -> entry.event().findChangeId()).containsExactly("run-a");
        assertThat(log.convertToWorkloadTime(new SubmitTimings(1000, TIMINGS), 100))
                .containsExactly(
                        new LogEntry(0, new LogEvent.BudgetChanged(20, null)),
                        new LogEntry(100, new LogEvent.ChangeAccepted("a", null, null, null)),
                        new LogEntry(
                                200,
                                new LogEvent.BuildFunded("b1", "a", "speculative", List.of(), List.of(), null, null)),
                        new LogEntry(400, new LogEvent.ChangeCancelled("a", null)),
                        new LogEntry(500, new LogEvent.BuildFinished("b1", "a", "cancelled", null, null)));
    }

    @Test
    void correctsClockSkewToWithinOneRoundTrip() {
        for (double skewS : new double[] {-3600, 0, 3600}) {
            assertThat(new SubmitTimings(10_000 + skewS, TIMINGS).estimateClusterStartS(List.of(10_001.005)))
                    .isCloseTo(10_000, within(0.01));
        }
    }
}
