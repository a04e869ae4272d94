package io.mergeq.cli.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.InProcessCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulationCommandsTest {

    @TempDir
    Path directory;

    @Test
    void simulatesGeneratedFileLikeItsDescription() throws IOException {
        Files.writeString(
                directory.resolve("load.yaml"), "format: mergeq-load/1\nprofile: flaky\nbudget: 40\nhours: 9\n");
        assertThat(runCommand("workload generate DIR/load.yaml --hours 0.05 --seed 4 -o DIR/load.jsonl.gz")
                        .exitStatus())
                .isZero();

        JsonNode fromFile = runCommand("simulate DIR/load.jsonl.gz --json --check --events DIR/events.jsonl")
                .parseJson();
        JsonNode fromDescription = runCommand("simulate DIR/load.yaml --hours 0.05 --seeds 4 --json")
                .parseJson();

        assertThat(fromFile.get("runs")).isEqualTo(fromDescription.get("runs"));
        assertThat(fromFile.get("budget").intValue()).isEqualTo(40);
        assertThat(fromFile.get("p99_min").doubleValue()).isGreaterThan(12);
        assertThat(Files.readAllLines(directory.resolve("events.jsonl")))
                .filteredOn(line -> line.contains("change_landed"))
                .hasSize(fromFile.get("landed").intValue());
    }

    @Test
    void printsOneRowPerWorkloadPolicyAndBudget() {
        CommandResult result =
                runCommand("simulate peak sparse --hours 0.02 --seeds 1-2,5 --policy oracle,single-path --budget 5,50");

        assertThat(result.exitStatus()).isZero();
        assertThat(result.standardOutput().lines())
                .filteredOn(line -> line.matches("(peak|sparse) +(oracle|single-path) +50? +3 .*"))
                .hasSize(8);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            simulate peek | nor one of the profiles [peak,
            simulate peak --policy none | --policy: expected one of
            simulate peak --budget 0 | --budget: value must be at least 1
            simulate peak --seeds 5-1 | --seeds: expected
            simulate peak --hours x | --hours: value must be a number
            simulate peak --seeds 1-2 --events DIR/events.jsonl | exactly one
            simulate DIR/input.jsonl --hours 1 | not to the file
            simulate DIR/input.jsonl --events DIR/input.jsonl | would overwrite
            simulate DIR/invalid.yaml | invalid.yaml:2: defect_rate: value must be between 0 and 1, got 5
            workload generate --budget 1.5 | --budget: value must be an integer
            workload generate --max-duration-s 60 | min_duration_s
            workload generate --hours 100000 | lower hours or changes_per_hour
            """)
    void rejectsInvalidInput(String commandLine, String expectedMessage) throws IOException {
        Files.writeString(
                directory.resolve("input.jsonl"),
                runCommand("workload generate --hours 0.01").standardOutput());
        Files.writeString(directory.resolve("invalid.yaml"), "format: mergeq-load/1\ndefect_rate: 5\n");

        CommandResult result = runCommand(commandLine);

        assertThat(result.standardError()).contains(expectedMessage);
        assertThat(result.exitStatus()).isEqualTo(ExitStatus.USAGE_ERROR);
    }

    private CommandResult runCommand(String commandLine) {
        return InProcessCommands.runCommand(Arrays.stream(commandLine.split(" "))
                .map(word -> word.replace("DIR", directory.toString()))
                .toArray());
    }
}
