package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.CommandResult;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherIT {
    @ParameterizedTest
    @ValueSource(strings = {"C", "xx_XX.UTF-8"})
    void decodesArgumentsAsUtf8WithoutAUsableLocale(String locale) {
        // The shell produces the bytes, so that the test does not depend on its own JVM's locale.
        CommandResult result = CommandProcess.startProgram(
                        Map.of("LC_ALL", locale),
                        "sh",
                        "-c",
                        "exec \"$0\" status --config \"$(printf 'caf\\303\\251')\"",
                        System.getProperty("mergeq.launcher"))
                .waitForResult();

        assertThat(result.standardError()).contains("café: no such file");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-Xmx512m", "-XX:MaxHeapSize=512m", "-Xms1g", "-XX:+UseG1GC"})
    void acceptsMemoryOptionsForCoordinator(String javaOptions) {
        CommandProcess.startMergeq(Map.of("MERGEQ_JAVA_OPTS", javaOptions), "coordinator", "--help")
                .waitForResult()
                .assertSuccess();
    }
}
