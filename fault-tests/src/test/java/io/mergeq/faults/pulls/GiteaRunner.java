package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Speaks the protocol of a runner of Gitea Actions, and reports the results that a test chooses instead of running jobs. */
final class GiteaRunner {
    private final HttpClient client = HttpClient.newHttpClient();
    private final URI url;
    private JsonNode registration = Json.MAPPER.createObjectNode();

    GiteaRunner(URI url, String registrationToken, String label) throws IOException, InterruptedException {
        this.url = url;
        registration = callMethod(
                        "Register", Map.of("name", label, "token", registrationToken, "labels", List.of(label)))
                .required("runner");
    }

    /** Waits for a job, and returns the id of its task. */
    String startJob() {
        return await().atMost(Duration.ofMinutes(1))
                .until(() -> callMethod("FetchTask", Map.of()).at("/task/id").asText(), id -> !id.isEmpty());
    }

    /** {@code result} is {@code SUCCESS}, {@code FAILURE} or {@code CANCELLED}. */
    void finishJob(String taskId, String result) throws IOException, InterruptedException {
        callMethod(
                "UpdateTask",
                Map.of(
                        "state",
                        Map.of(
                                "id",
                                taskId,
                                "result",
                                "RESULT_" + result,
                                "stoppedAt",
                                Instant.now().toString())));
    }

    private JsonNode callMethod(String method, Map<String, Object> body) throws IOException, InterruptedException {
        HttpResponse<String> response = client.send(
                HttpRequest.newBuilder(url.resolve("/api/actions/runner.v1.RunnerService/" + method))
                        .version(HttpClient.Version.HTTP_1_1)
                        .header("Content-Type", "application/json")
                        .header("x-runner-uuid", registration.path("uuid").asText())
                        .header("x-runner-token", registration.path("token").asText())
                        .POST(HttpRequest.BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return Json.MAPPER.readTree(response.body());
    }
}
