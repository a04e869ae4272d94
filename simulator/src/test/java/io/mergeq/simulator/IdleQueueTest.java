package io.mergeq.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.planner.Policy;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each run is a new queue with one change, whose builds flake 3% of the time. */
class IdleQueueTest {
    private static final int RUN_COUNT = 200;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {2, 8, 800})
    void landsAtMostHalfOfTheDefectsThatFailHalfOfTheBuilds(int budget) throws IOException {
        assertThat(runChanges(budget, "{\"target\":\"t\",\"probability\":0.5}"))
                .filteredOn(metrics -> metrics.landed() == 1)
                .hasSizeLessThanOrEqualTo(RUN_COUNT / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8, 800})
    void landsEverySoundChange(int budget) throws IOException {
        assertThat(runChanges(budget, "")).allMatch(metrics -> metrics.landed() == 1);
    }

    private List<Metrics> runChanges(int budget, String defects) throws IOException {
        List<Metrics> results = new ArrayList<>();
        for (int seed = 0; seed < RUN_COUNT; seed++) {
            String text = """
                    {"format":"workload/1","name":"idle","seed":%d,"budget":%d,"cancel_delay_s":30,"warmup_s":0}
                    {"id":"a","submit_s":1,"author":"u","targets":["t"],"lines_changed":10,\
                    "simulation":{"duration_s":900,"flake_probability":0.03,"defects":[%s]}}
                    """.formatted(seed, budget, defects);
            Workload workload = WorkloadFile.readWorkload(Files.writeString(directory.resolve("idle.jsonl"), text));
            results.add(Simulator.runWorkload(workload, queue -> Policy.DEFAULT.createPlanner(queue, List.of())));
        }
        return results;
    }
}
