package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ApiJson;
import io.mergeq.api.events.LogEntry;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The whole planner ends every change of a {@link RandomSmallWorkload}, and its policy does so without the progress guard. */
class SmallFarmProgressTest {
    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.range(Long.getLong("progress.firstSeed", 0), Long.getLong("progress.endSeed", 80));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomWorkloadDrains(long seed) throws IOException {
        assertDrains(new RandomSmallWorkload(seed).generateRecords());
    }

    @Test
    void stackOfLowPriorityWithADefectiveRootAdmitsTheChangesThatItAwaits() throws IOException {
        List<Map<String, Object>> records = new ArrayList<>(List.of(RandomSmallWorkload.createHeader(0, 4)));
        for (int index = 0; index < 30; index++) {
            Map<String, Object> change = RandomSmallWorkload.createChange(
                    index,
                    index,
                    List.of(index < 20 ? "burst" : "stack"),
                    Map.of("duration_s", 600, "defects", index == 24 ? List.of(Map.of("target", "stack")) : List.of()));
            if (index >= 20 && index < 29) {
                change.put("priority", "low");
            }
            if (index > 24) {
                change.put("parent", "c" + (index - 1));
            }
            records.add(change);
        }

        assertThat(assertDrains(records).landed()).isEqualTo(24);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7, 8})
    void passingProbesOfSuspectedConflictsEnd(int pairCount) throws IOException {
        List<Map<String, Object>> records = new ArrayList<>(List.of(RandomSmallWorkload.createHeader(0, 1)));
        records.get(0).put("report_failed_targets", false);
        for (int index = 0; index < 8 + 2 * pairCount; index++) {
            String target = index < 8 ? "valid" + index % 3 : "pair" + index / 2;
            List<Object> defects = index > 8 && index % 2 == 1
                    ? List.of(Map.of("target", target, "with", "c" + (index - 1)))
                    : List.of();
            records.add(RandomSmallWorkload.createChange(
                    index, 60.0 * index, List.of(target), Map.of("duration_s", 600, "defects", defects)));
        }

        assertThat(assertDrains(records).failed()).isEqualTo(pairCount);
    }

    private Metrics assertDrains(List<Map<String, Object>> records) throws IOException {
        Workload workload = WorkloadFile.readWorkload(Files.write(
                directory.resolve("workload.jsonl"),
                records.stream().map(ApiJson::formatJson).toList()));
        List<LogEntry> log = new ArrayList<>();
        Metrics metrics = SimulatorTest.runPolicy(workload, Policy.DEFAULT, log);

        HistoryChecker checker = HistoryChecker.forCluster(0);
        log.forEach(checker::checkEntry);
        assertThat(checker.getReport().violation()).isNull();
        assertThat(metrics.falseRejections()).as("false rejections").isZero();
        assertThat(metrics.guardActivations()).as("activations of the guard").isZero();
        return metrics;
    }
}
