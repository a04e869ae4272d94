package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.InstalledPrograms;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CompletionIT {
    @Test
    void completesOptionInBash() {
        CommandResult result = runScript("bash", """
                eval "$("$0" completion)"
                COMP_LINE='mergeq submit --wa' COMP_WORDS=(mergeq submit --wa) COMP_CWORD=2
                _complete_mergeq
                echo "${COMPREPLY[@]}"
                """);

        assertThat(result.standardOutput()).isEqualTo("--wait\n");
    }

    @Test
    void completesOptionInZshWithoutErrors() {
        // The stub of compdef skips compinit, which needs a terminal. Zsh calls a Bash completion through compgen -F.
        CommandResult result = runScript("zsh", """
                compdef() {}
                eval "$("$0" completion)"
                COMP_LINE='mergeq submit --wa' COMP_WORDS=(mergeq submit --wa) COMP_CWORD=2
                compgen -F _complete_mergeq
                """);

        assertThat(result.standardOutput()).contains("--wait");
        assertThat(result.standardError()).doesNotContain("command not found");
    }

    private static CommandResult runScript(String shell, String script) {
        return CommandProcess.startProgram(
                        Map.of(),
                        InstalledPrograms.requireProgram(shell).getPath(),
                        "-c",
                        script,
                        System.getProperty("mergeq.launcher"))
                .waitForResult()
                .assertSuccess();
    }
}
