package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SystemdUnitTest {
    @ParameterizedTest
    @ValueSource(strings = {"mergeq-worker.service", "mergeq-coordinator.service"})
    void sendsNoSigtermToChildProcessesAndSurvivesTheirOomKills(String unitName) throws IOException {
        assertThat(Files.readAllLines(Path.of("src/main/distribution/share/systemd", unitName)))
                .contains("KillMode=mixed", "OOMPolicy=continue");
    }
}
