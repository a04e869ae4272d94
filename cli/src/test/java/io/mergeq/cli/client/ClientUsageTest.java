package io.mergeq.cli.client;

import static io.mergeq.cli.testing.InProcessCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.TerminalText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientUsageTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            submit | --targets
            submit --ref a --targets b | --targets describes a simulated change
            submit --ref a --duration 1 | --duration-s describes a simulated change
            submit --ref a:refs/heads/main | ref must be a valid git branch name
            submit --ref feature/* | ref must be a valid git branch name
            submit --targets a,,b | --targets must not contain a blank target
            submit --targets a --duration -1 | --duration-s must be between
            submit --targets a --failure-probability 2 | --failure-probability must be between 0 and 1
            submit --targets a --flake-probability NaN | --flake-probability must be between 0 and 1
            submit --targets a --id .. | id must not be
            submit --targets \uFFFD | UTF-8 locale
            list --limit 0 | --limit must be between
            list --state done | --state
            ci upload main . | RUN must be a build id
            ci upload mergeq/build/b2 absent | absent is no directory
            cancel | ID
            replay load.jsonl --speedup 0 | --speedup must be between
            replay load.jsonl --events ./load.jsonl | must be different files
            """)
    void namesInvalidArgumentBeforeLoadingConfiguration(String commandLine, String expectedMessage) {
        Object[] arguments = (commandLine + " --config missing.yaml").split(" ", -1);
        assertThat(runCommand(arguments)
                        .assertExitStatus(ExitStatus.USAGE_ERROR)
                        .standardError())
                .contains(expectedMessage);
    }

    @Test
    void replacesTerminalControlCharacters() {
        assertThat(TerminalText.sanitizeJson("\"a\u009b\"")).isEqualTo("\"a\\u009b\"");
        assertThat(TerminalText.sanitizeText("a\033[2Jb\u009b\n变")).isEqualTo("a [2Jb  变");
    }
}
