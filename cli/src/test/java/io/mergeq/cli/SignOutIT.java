package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ApiJson;
import io.mergeq.api.SessionToken;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of an administrator's session after the sign-out. */
class SignOutIT {
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    @Test
    void noCoordinatorAcceptsTheSessionAlthoughOneMissedTheSignOut(@TempDir Path root) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(root, "--coordinators=3", "--workers=1")) {
            ClientConfig config = ClientConfig.load(root.resolve("client.yaml"));
            URI first = config.urls().get(0);
            String session = createSession(config);
            String otherSession = createSession(config);
            for (URI url : config.urls()) {
                assertThat(resumeLanding(cluster, url, session)).isEqualTo(200);
            }

            cluster.killNode("coordinator-3");
            assertThat(sendPost(first, "/v1/sign-out", session).statusCode()).isEqualTo(200);
            assertThat(resumeLanding(cluster, config.urls().get(1), session)).isEqualTo(401);
            cluster.killAllNodes();
            cluster.restartStoppedNodes();

            for (URI url : config.urls()) {
                assertThat(resumeLanding(cluster, url, session)).isEqualTo(401);
                assertThat(resumeLanding(cluster, url, otherSession)).isEqualTo(200);
            }
            assertThat(sendPost(first, "/v1/sign-out", config.token().value()).statusCode())
                    .isEqualTo(400);

            cluster.killNode("coordinator-2");
            cluster.killNode("coordinator-3");
            assertThat(sendPost(first, "/v1/sign-in-codes", otherSession).statusCode())
                    .isEqualTo(200);
            assertThat(sendPost(first, "/v1/sign-out", otherSession).statusCode())
                    .isEqualTo(503);
        }
    }

    @Test
    void restoreOfAnEarlierBackupDoesNotReviveTheSession(@TempDir Path root) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(root, "--coordinators=1", "--workers=0")) {
            ClientConfig config = ClientConfig.load(root.resolve("client.yaml"));
            URI url = config.urls().get(0);
            Path dataDirectory = cluster.getDataDirectory("coordinator-1");
            Path backup = Files.createDirectory(dataDirectory.resolve("backup")).resolve("queue.zip");
            String session = createSession(config);
            cluster.runCommand("backup", backup).assertSuccess();
            assertThat(sendPost(url, "/v1/sign-out", session).statusCode()).isEqualTo(200);

            // The log alone keeps the sign-out, as on a coordinator that joins later.
            cluster.killAllNodes();
            Files.delete(dataDirectory.resolve("revoked-sessions-v1.json"));
            cluster.restartStoppedNodes();
            assertThat(resumeLanding(cluster, url, session)).isEqualTo(401);

            cluster.killAllNodes();
            CommandProcess.runMergeq("restore", backup, "--data-dir", root).assertSuccess();
            cluster.restartStoppedNodes();
            assertThat(resumeLanding(cluster, url, session)).isEqualTo(401);
            assertThat(resumeLanding(cluster, url, createSession(config))).isEqualTo(200);
        }
    }

    private static String createSession(ClientConfig config) throws Exception {
        String body = sendPost(
                        config.urls().get(0), "/v1/sessions", config.token().value())
                .body();
        return ApiJson.MAPPER.readValue(body, SessionToken.class).token();
    }

    private static int resumeLanding(ProcessCluster cluster, URI url, String token) throws Exception {
        return sendPost(
                        url,
                        "/v1/queue/resume?control_version="
                                + cluster.createClient().getQueueSummary().controlVersion(),
                        token)
                .statusCode();
    }

    private static HttpResponse<String> sendPost(URI url, String path, String token) throws Exception {
        return HTTP.send(
                HttpRequest.newBuilder(url.resolve(path))
                        .header("Authorization", "Bearer " + token)
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString("{}"))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
