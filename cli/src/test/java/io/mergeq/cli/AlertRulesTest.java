package io.mergeq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.InstalledPrograms;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlertRulesTest {
    @ParameterizedTest
    @CsvSource({
        "check, src/main/distribution/share/prometheus/mergeq-alerts.yml",
        "test, src/test/resources/prometheus/alert-tests.yml"
    })
    void promtoolAcceptsTheRules(String subcommand, String file) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        InstalledPrograms.requireProgram("promtool").getPath(), subcommand, "rules", file)
                .redirectErrorStream(true)
                .start();

        assertThat(process.getInputStream()).asString(UTF_8).contains("SUCCESS");
        assertThat(process.waitFor()).isZero();
    }
}
