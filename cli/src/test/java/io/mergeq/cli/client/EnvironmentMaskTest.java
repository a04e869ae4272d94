package io.mergeq.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.testreports.TargetReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnvironmentMaskTest {
    @Test
    void masksEveryVariableInMessagesAndLikelySecretsInNames(@TempDir Path directory) throws IOException {
        String url = "postgres://ci:" + "s3cret".repeat(300);
        Files.writeString(
                directory.resolve("a.xml"),
                "<testsuite><testcase name='master with hunter22'><failure>swordfish at %s</failure></testcase></testsuite>"
                        .formatted(url));
        EnvironmentMask mask =
                new EnvironmentMask(Map.of("BRANCH", "master", "API_TOKEN", "hunter22", "DB", "swordfish", "URL", url));

        assertThat(mask.readMaskedReports(directory))
                .flatMap(TargetReport::tests)
                .map(test -> test.name() + ": " + test.message())
                .containsExactly("master with $API_TOKEN: $DB at $URL");
    }
}
