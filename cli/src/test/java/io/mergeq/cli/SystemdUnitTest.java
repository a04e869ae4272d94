package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SystemdUnitTest {
    @Test
    void workerUnitSendsNoSigtermToBuildsAndSurvivesTheirOomKills() throws IOException {
        assertThat(Files.readAllLines(Path.of("src/main/distribution/share/systemd/mergeq-worker.service")))
                .contains("KillMode=mixed", "OOMPolicy=continue");
    }
}
