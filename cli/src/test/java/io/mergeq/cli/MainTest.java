package io.mergeq.cli;

import static io.mergeq.cli.testing.InProcessCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
    @Test
    void showsHelpOfEveryRegisteredCommand() {
        assertThat(Main.createCommandLine().getSubcommands().keySet())
                .contains("cluster", "worker")
                .allSatisfy(name -> assertThat(
                                runCommand(name, "--help").assertSuccess().standardOutput())
                        .contains("Usage: mergeq " + name));
    }

    @Test
    void helpCommandShowsHelpOfNamedCommand() {
        assertThat(runCommand("help", "submit").assertSuccess().standardOutput())
                .contains("Usage: mergeq submit");
    }

    @Test
    void documentsAndCompletesEveryCommand() throws IOException {
        String manual = Files.readString(Path.of("../docs/engineers/cli.md"));
        String script = runCommand("completion").assertSuccess().standardOutput();
        for (String name : Main.createCommandLine().getSubcommands().keySet()) {
            assertThat(manual).contains("`" + name + "`");
            assertThat(script).contains("=(" + name + ")");
        }
    }

    @Test
    void classArchiveTrainingRunsEveryCommandToSuccess() {
        assertThatCode(() -> ClassArchiveTraining.main(new String[0])).doesNotThrowAnyException();
    }

    @Test
    void refusesAnIdThatStartsLikeTheHelpOption() {
        assertThat(runCommand("cancel", "-hotfix").exitStatus()).isEqualTo(ExitStatus.USAGE_ERROR);
    }

    @Test
    void loadsOnlyNamedCommand() {
        assertThat(Main.createCommandLine("worker", "--help").getSubcommands()).containsOnlyKeys("worker");
    }

    @Test
    void acceptsFlagsThatModelTransformersAdd(@TempDir Path directory) {
        Path file = directory.resolve("workload.jsonl");

        runCommand("workload", "generate", "peak", "--hours=0.01", "--output", file)
                .assertSuccess();

        assertThat(file).isNotEmptyFile();
    }

    @Test
    void suggestsCommandForMisspelledName() {
        assertThat(runCommand("clustr").assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                .contains("mergeq cluster");
    }

    @Test
    void rejectsDirectoryAsConfigurationFile(@TempDir Path directory) {
        assertThat(runCommand("status", "--config", directory)
                        .assertExitStatus(ExitStatus.USAGE_ERROR)
                        .standardError())
                .contains(directory + ": must be a YAML file, but is a directory");
    }

    @Test
    void reportsMissingFileOnOneLine(@TempDir Path directory) {
        Path file = directory.resolve("missing.yaml");

        assertThat(runCommand("worker", "--config", file)
                        .assertExitStatus(ExitStatus.USAGE_ERROR)
                        .standardError()
                        .lines())
                .containsExactly("mergeq: " + file + ": no such file");
    }
}
