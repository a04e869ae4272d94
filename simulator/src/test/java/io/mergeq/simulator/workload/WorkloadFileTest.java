package io.mergeq.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.Incident;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.config.ConfigException;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadFileTest {
    private static final String TEXT = """
            {"format":"workload/1","name":"test","seed":7,"budget":8,"cancel_delay_s":30,"warmup_s":0,\
            "incidents":[{"start_s":4,"end_s":6}]}
            {"id":"a","submit_s":1,"author":"u","targets":["t"],"lines_changed":1,"simulation":{"duration_s":50}}
            {"id":"b","submit_s":2,"author":"u","targets":["v","t"],"lines_changed":3,"parent":"a","cancel_s":9,\
            "simulation":{"duration_s":60,"flake_probability":0.5,"defects":[{"target":"t","with":"a"}]}}
            """;

    @TempDir
    Path directory;

    @Test
    void combinesHeaderWithGroundTruth() throws IOException {
        Workload workload = readText(TEXT);

        assertThat(workload.getSimulation(workload.changes().get(1)))
                .isEqualTo(SimulationSpec.of(60, 0.5, List.of(new Defect("t", "a", null, 1)))
                        .withEnvironment(new SimulationEnvironment(
                                7,
                                "b",
                                30,
                                1,
                                List.of("v", "t"),
                                new SimulatedFarm(1_110, 0, List.of(new Incident(4, 6, null, 1)), null, null, false))));
    }

    @Test
    void ignoresByteOrderMarkLineEndingsBlankLinesAndUnknownFields() throws IOException {
        String variant = "\uFEFF" + TEXT.replace("\n", " \r\n\r\n").replace("{", "{\"environment\":[1],");

        assertThat(readText(variant)).isEqualTo(readText(TEXT));
    }

    @ParameterizedTest
    @ValueSource(strings = {"workload.jsonl", "workload.jsonl.gz"})
    void readsWhatItWrites(String fileName) throws IOException {
        Workload workload = WorkloadGenerator.generateWorkload(
                Profile.VARIABLE_DURATIONS.getDescription().withValue(LoadParameter.HOURS, 1), 3);

        WorkloadFile.writeWorkload(workload, directory.resolve(fileName));

        assertThat(WorkloadFile.readWorkload(directory.resolve(fileName))).isEqualTo(workload);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            workload/1 | workload/2 | 1: format of the header line must be workload/1
            "budget":8 | "budget":0 | 1: budget must be between 1 and
            "seed":7, | '' | 1: seed is required
            "end_s":6 | "end_s":3 | 1: incidents[0].end_s must be between 4 and
            "with":"a" | "probability":2 | 3: simulation.defects[0].probability must be between
            "id":"b" | "id":"a" | 3: id a is already used
            "id":"b" | "id":"b","id":"c" | 3: invalid JSON: Duplicate field
            "id":"b" | id:"b" | 3: invalid JSON
            50}} | 50 | 2: each line must be one complete JSON object
            50}} | 50}} {} | 2: each line must hold only one JSON object
            "submit_s":2 | "submit_s":0 | 3: submit_s must not be less than
            "submit_s":2 | "submit_s":"x" | 3: submit_s must be a number
            "lines_changed":3 | "lines_changed":3.5 | 3: lines_changed must be an integer
            ["t"] | [] | 2: targets must not be empty
            ["t"] | "t" | 2: targets must be an array
            ["t"] | [null] | 2: targets element is required
            ["t"] | ["t","w"] | 3: targets must include target w of parent a
            "parent":"a" | "parent":"b" | 3: parent must name an earlier change
            "cancel_s":9 | "cancel_s":1 | 3: cancel_s must be between 2 and
            "duration_s":50 | '' | 2: simulation.duration_s is required
            0.5 | 5 | 3: simulation.flake_probability must be between 0 and 1, got 5
            "with":"a" | "without":"x" | 3: simulation.defects[0].without must name an earlier change
            "with":"a" | "detect_fraction":2 | 3: simulation.defects[0].detect_fraction must be between
            "target":"t" | "target":"x" | 3: simulation.defects[0].target must be one of
            "target":"t" | "target":"v" | 3: simulation.defects[0].with must name a change that affects target v
            """)
    void reportsFileLineAndField(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readText(TEXT.replace(original, replacement)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("input.jsonl:" + expectedMessage);
    }

    @Test
    void rejectsEmptyFile() {
        assertThatThrownBy(() -> readText("\n")).hasMessageContaining("input.jsonl: the file is empty");
    }

    private Workload readText(String text) throws IOException {
        return WorkloadFile.readWorkload(Files.writeString(directory.resolve("input.jsonl"), text));
    }
}
