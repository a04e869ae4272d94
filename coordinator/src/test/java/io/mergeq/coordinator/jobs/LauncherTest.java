package io.mergeq.coordinator.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import io.mergeq.api.ApiJson;
import io.mergeq.config.Labels;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerCredential;
import io.mergeq.core.model.BuildId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherTest {
    private static final Token TICKET =
            new WorkerCredential(WorkerCredential.Kind.TICKET, "~1:job-1", 0).createToken(Token.generate());

    /** Sends each recipe's request to a server on loopback, which accepts the first and limits the second. */
    @ParameterizedTest
    @CsvSource({
        "buildbot, /params/ticket",
        "github-actions, /inputs/ticket",
        "buildkite, /env/MERGEQ_TICKET",
        "jenkins, ''"
    })
    void recipeSendsTheTicketAndReportsARefusal(String recipe, String jsonPointer)
            throws IOException, InterruptedException {
        LauncherConfig.HttpPost post =
                (LauncherConfig.HttpPost) LauncherConfig.load(Path.of("../recipes", recipe, LauncherConfig.FILE_NAME))
                        .request();
        List<String> bodies = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                exchange.sendResponseHeaders(
                        bodies.size() == 1 && exchange.getRequestHeaders().containsKey("Content-Type") ? 201 : 429, -1);
            }
        });
        server.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            Launcher launcher = Launcher.create(
                    new LauncherConfig.HttpPost(url, post.headers(), post.body(), Optional.empty()), Labels.DEFAULT);

            launcher.launchJob(TICKET, new BuildId(1));

            assertThat(
                            jsonPointer.isEmpty()
                                    ? bodies.get(0).replace("MERGEQ_TICKET=", "")
                                    : ApiJson.MAPPER
                                            .readTree(bodies.get(0))
                                            .at(jsonPointer)
                                            .asText())
                    .isEqualTo(TICKET.value());
            assertThatThrownBy(() -> launcher.launchJob(TICKET, new BuildId(2))).hasMessageContaining("status 429");
        } finally {
            server.stop(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"/jenkins/queue/item/7/, true", "/login, false"})
    void acceptsOnlyARedirectionToAQueueItem(String location, boolean isAccepted) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().add("Location", location);
                exchange.sendResponseHeaders(303, -1);
            }
        });
        server.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            Launcher launcher = Launcher.create(
                    new LauncherConfig.HttpPost(url, List.of(), "${ticket}", Optional.empty()), Labels.DEFAULT);

            assertThat(catchThrowable(() -> launcher.launchJob(TICKET, new BuildId(1))) == null)
                    .isEqualTo(isAccepted);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void failedCommandReportsItsOutput() {
        assertThatThrownBy(() -> new CommandLauncher("echo no agent for $MERGEQ_BUILD_ID >&2\nfalse\ntrue", "default")
                        .launchJob(TICKET, new BuildId(7)))
                .hasMessage("the command exited with status 1: no agent for b7");
    }
}
