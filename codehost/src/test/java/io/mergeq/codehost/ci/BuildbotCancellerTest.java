package io.mergeq.codehost.ci;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.mergeq.codehost.ci.CiCanceller.Progress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The buildsets of three runs are open. The first has no open request, and the request of the second cannot be cancelled. */
class BuildbotCancellerTest {
    private static final List<CiRun> RUNS = IntStream.range(0, 3)
            .mapToObj(index -> new CiRun(
                    "mergeq/build/b" + index,
                    "%040d".formatted(index),
                    List.of("test"),
                    new CiReporter.Account("ci"),
                    Instant.EPOCH))
            .toList();
    private static final String REQUESTS =
            "{\"buildrequests\": [{\"buildsetid\": 1, \"buildrequestid\": 11}, {\"buildsetid\": 2, \"buildrequestid\": 12}]}";

    private HttpServer server;
    private BuildbotCanceller canceller;

    @BeforeEach
    void startServer() throws IOException {
        String buildsets = RUNS.stream()
                .map(run -> "{\"bsid\": %d, \"sourcestamps\": [{\"branch\": \"%s\", \"revision\": \"%s\"}]}"
                        .formatted(RUNS.indexOf(run), run.branch(), run.commit()))
                .collect(Collectors.joining(",", "{\"buildsets\": [", "]}"));
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                String path = exchange.getRequestURI().getPath();
                byte[] body = (path.endsWith("/buildsets") ? buildsets : REQUESTS).getBytes(UTF_8);
                exchange.sendResponseHeaders(path.endsWith("/11") ? 400 : 200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        canceller = new BuildbotCanceller(
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()), Optional.empty());
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void buildsetWithoutAnOpenRequestHasEnded() {
        assertThat(canceller.findEndedRuns(RUNS)).containsExactly(RUNS.get(0));
    }

    @ParameterizedTest
    @CsvSource({"app, test, 102, true", "app, test, 101, false", "tools, test, 102, false", "app, lint, 102, false"})
    void unscheduledChangeHasEndedOnlyIfALaterRunOfItsJobWasScheduled(
            String repository, String check, long storedAtS, boolean expectedEnded) {
        CiRun lost = new CiRun(
                "mergeq/build/b9", "9".repeat(40), List.of("test"), new CiReporter.Account("ci"), Instant.EPOCH);
        server.createContext("/api/v2/changes", exchange -> {
            try (exchange) {
                byte[] body = (exchange.getRequestURI().getQuery().contains(lost.commit())
                                ? formatChanges(lost.commit(), "app", "test", 100)
                                : formatChanges(RUNS.get(0).commit(), repository, check, storedAtS))
                        .getBytes(UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });

        assertThat(canceller.findEndedRuns(List.of(lost)).contains(lost)).isEqualTo(expectedEnded);
    }

    @Test
    void refusalOfOneRequestStopsNoOther() {
        assertThatThrownBy(() -> canceller.cancelRuns(RUNS))
                .isInstanceOfSatisfying(
                        PartialCancellationException.class,
                        error -> assertThat(error.getProgress())
                                .isEqualTo(Map.of(RUNS.get(0), Progress.ENDED, RUNS.get(2), Progress.STOPPING)));
    }

    private static String formatChanges(String commit, String repository, String check, long storedAtS) {
        return """
                {"changes": [{"revision": "%s", "repository": "%s", "comments": "Mergeq-Check: %s",
                  "sourcestamp": {"created_at": %d}}]}""".formatted(commit, repository, check, storedAtS);
    }
}
