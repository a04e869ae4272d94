package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.HealthProblem;
import io.mergeq.api.HealthProblem.Kind;
import io.mergeq.config.ClusterDefinition;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProblemKindsTest {
    @Test
    void clientOfRelease06GetsOnlyTheKindsThatItCanRead(@TempDir Path directory) throws Exception {
        try (ServerFixture server = new ServerFixture(ClusterDefinition.createOnFreePorts(1, 10), directory)) {
            server.health.addCheck(Kind.COMMIT_MISSING, () -> Optional.of("old"));
            server.health.addCheck(Kind.QUEUE_STALLED, () -> Optional.of("new"));
            server.health.runChecks();
            HttpRequest request = server.createBuilder("/v1/queue", "admin")
                    .header("User-Agent", "Java/17.0.9")
                    .build();

            assertThat(HttpClient.newHttpClient()
                            .send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("commit_missing")
                    .doesNotContain("queue_stalled");
            assertThat(server.createClient("admin").getQueueSummary().problems())
                    .extracting(HealthProblem::kind)
                    .containsExactly(Kind.COMMIT_MISSING, Kind.QUEUE_STALLED);
        }
    }
}
