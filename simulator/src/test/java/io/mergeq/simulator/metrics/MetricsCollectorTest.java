package io.mergeq.simulator.metrics;

import static io.mergeq.simulator.TestWorkloads.createChange;
import static io.mergeq.simulator.TestWorkloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.simulation.Defect;
import io.mergeq.core.model.FinalState;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadHeader;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetricsCollectorTest {
    @Test
    void usesNearestRankAfterWarmup() {
        WorkloadHeader header = new WorkloadHeader(WorkloadHeader.FORMAT, "test", 1, 1, 0, 1, true, 1, List.of());
        Workload workload = new Workload(
                header,
                IntStream.rangeClosed(0, 21)
                        .mapToObj(index -> createChange("c" + index, index))
                        .toList());
        MetricsCollector collector = new MetricsCollector(workload);
        // Each change's latency in minutes equals its index.
        workload.changes()
                .forEach(change -> collector.recordOutcome(61 * change.submitS(), change.id(), FinalState.LANDED));

        assertThat(collector.computeMetrics())
                .extracting(Metrics::p50Min, Metrics::p95Min, Metrics::p99Min, Metrics::failP95Min)
                .containsExactly(11.0, 20.0, 21.0, null);
    }

    @ParameterizedTest
    @CsvSource({"LANDED, 0", "CANCELLED, 1"})
    void countsFalseRejectionsAgainstTheFinalMainline(FinalState dependencyState, int expectedCount) {
        MetricsCollector collector = new MetricsCollector(
                createWorkload(createChange("a", 0), createChange("b", 0, new Defect("t", "a", null, 1))));
        collector.recordOutcome(100, "b", FinalState.FAILED);
        collector.recordOutcome(200, "a", dependencyState);

        assertThat(collector.computeMetrics().falseRejections()).isEqualTo(expectedCount);
    }

    @Test
    void computesMediansOverDefinedValues() {
        List<Metrics> runs = Stream.of(9.0, 1.0, null, 2.0, 4.0)
                .map(p99 -> new Metrics(5, 5, 0, 0, null, null, p99, null, null, null, null, 0, 0, 1, 1, 1, 0))
                .toList();

        assertThat(Metrics.computeMedians(runs))
                .isEqualTo(new Metrics(5, 5, 0, 0, null, null, 3.0, null, null, null, null, 0, 0, 1, 1, 1, 0));
    }

    @ParameterizedTest
    @CsvSource({"b, a, 0", "a, b, 1"})
    void countsAConflictWithALaterChangeOnlyIfThatLandedFirst(String firstId, String secondId, int expectedCount) {
        MetricsCollector collector = new MetricsCollector(
                createWorkload(createChange("a", 0), createChange("b", 0, new Defect("t", "a", null, 1))));
        Stream.of(firstId, secondId)
                .forEach(
                        id -> collector.recordOutcome(100, id, id.equals("a") ? FinalState.FAILED : FinalState.LANDED));

        assertThat(collector.computeMetrics().falseRejections()).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"LANDED, 1", "FAILED, 0"})
    void countsIntermittentDefectsThatLand(FinalState state, int expectedCount) {
        MetricsCollector collector =
                new MetricsCollector(createWorkload(createChange("a", 0, new Defect("t", null, null, 1, 0.5))));
        collector.recordOutcome(100, "a", state);

        assertThat(collector.computeMetrics())
                .extracting(Metrics::intermittentLanded, Metrics::falseRejections)
                .containsExactly(expectedCount, 0);
    }
}
