package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShellScriptTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "false\ntrue",
                "false; true",
                "false | tee /dev/null",
                "false | cat\ntrue",
                "! yes | grep -q y\ntrue",
                "false\r\ntrue\r\n",
                "false && true\ntrue",
                "! true\ntrue",
                "true &&\nfalse && true\n\n# comment\ntrue"
            })
    void failsIfAnyLineFails(String command) throws Exception {
        assertThat(runCommand(command)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "false || true\ntrue",
                "yes | head -n 1",
                "echo a | grep b | cat",
                "set +o pipefail; false | true",
                "[ -f /nonexistent ] && exit 1\ntrue",
                "echo a | grep -q b && false\ntrue",
                "set +e\nfalse && true\ntest $? = 1",
                "false && true \\\n|| true",
                "if false && true\nthen false\nfi",
                "read -r line <<END\na && b\nEND\ntest \"$line\" = 'a && b'",
                "! false\n\n"
            })
    void passesIfFailureIsHandled(String command) throws Exception {
        assertThat(runCommand(command)).isZero();
    }

    private static int runCommand(String command) throws Exception {
        return new ProcessBuilder("bash", "--posix", "-c", ShellScript.createScript(command))
                .start()
                .waitFor();
    }
}
