package io.mergeq.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.InProcessCommands;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.Token;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code submit --wait} against a server that returns a fixed sequence of explanations. */
class SubmitWaitTest {
    private static final String LANDED =
            "{'change':{'id':'a','state':'landed','resolved_at_ms':720000,'verdict':{'message':'build b1 passed'}}}";

    @TempDir
    Path directory;

    /** If it is set, the first server closes every connection after its last explanation. */
    private String coordinatorList;

    @Test
    void repeatsEstimateOnlyWhenItMovesBeyondTheTolerance() throws IOException {
        assertThat(listProgressLines(
                        formatPending("'summary':'It waits for a build slot.'"),
                        formatEstimate(10, false),
                        formatEstimate(11, false),
                        formatEstimate(12, true)))
                .containsExactly(
                        "a accepted",
                        "a pending: 1 unresolved dependencies; builds: 1 running, 0 passed, 1 failed. It waits for a build slot.",
                        "a pending: 1 unresolved dependencies; builds: 1 running, 0 passed, 1 failed; lands in about 9m0s (1m0s to 19m0s)",
                        "a pending: 1 unresolved dependencies; builds: 1 running, 0 passed, 1 failed; lands in about 11m0s (1m0s to 19m0s or more)");
    }

    @Test
    void printsWarningOnceWithoutControlCharactersAndThenItsWithdrawal() throws IOException {
        String warning = formatPending("'summary':'','warning':'build b2\\u001bfailed'");

        assertThat(listProgressLines(warning, warning, formatPending("'summary':''")))
                .hasSize(4)
                .endsWith("a warning: build b2 failed", "a warning withdrawn");
    }

    @Test
    void printsEachNextStepOnce() throws IOException {
        String building = formatPending("'summary':'','next_step':{'actor':'nobody','text':'It lands.'}");
        String paused =
                formatPending("'summary':'','next_step':{'actor':'operator','text':'Resume.'},'notice':'Moved.'");

        assertThat(listProgressLines(building, paused, building, paused))
                .hasSize(5)
                .endsWith("a next: It lands.", "a next: Resume.", "a notice: Moved.");
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void followsTheChangeToACoordinatorThatTheClusterNamed() throws IOException {
        HttpServer added = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        added.createContext("/v1/changes/a/explanation", exchange -> sendBody(exchange, LANDED));
        added.start();
        try {
            coordinatorList = "{'coordinators':[{'url':'http://localhost:"
                    + added.getAddress().getPort() + "'}]}";
            assertThat(listProgressLines(formatPending("'summary':''")))
                    .last()
                    .asString()
                    .startsWith("a retrying");
        } finally {
            added.stop(0);
        }
    }

    private static String formatEstimate(int latencyMinutes, boolean isTruncated) {
        return formatPending("'estimate':{'land_at_ms':" + latencyMinutes * 60_000
                + ",'earliest_at_ms':120000,'latest_at_ms':1200000,'truncated':" + isTruncated + "}");
    }

    /** Returns the explanation, with {@code fields}, of a change that was accepted one minute ago. */
    private static String formatPending(String fields) {
        return "{'time_ms':60000,'change':{'id':'a','state':'pending','dependency_count':1,'dependencies':['b'],"
                + "'builds':[{'state':'running'},{'state':'finished','result':'failed'}]}," + fields + "}";
    }

    /** Single quotes in {@code explanations} stand for double quotes. */
    private List<String> listProgressLines(String... explanations) throws IOException {
        Queue<String> bodies = new ConcurrentLinkedQueue<>(List.of(explanations));
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/changes", exchange -> sendBody(exchange, "{'id':'a'}"));
        server.createContext("/v1/changes/a/explanation", exchange -> {
            if (coordinatorList != null && bodies.isEmpty()) {
                exchange.close();
            } else {
                sendBody(exchange, Objects.requireNonNullElse(bodies.poll(), LANDED));
            }
        });
        server.createContext(
                "/v1/coordinators",
                exchange -> sendBody(exchange, Objects.requireNonNullElse(coordinatorList, "{'coordinators':[]}")));
        server.start();
        try {
            Path configFile = directory.resolve("client.yaml");
            URI url = URI.create("http://localhost:" + server.getAddress().getPort());
            new ClientConfig(List.of(url), Token.generate(), Optional.empty()).save(configFile);
            CommandResult result =
                    InProcessCommands.runCommand("submit", "--id=a", "--targets=x", "--wait", "--config", configFile);
            assertThat(result.assertSuccess().standardOutput().lines())
                    .containsExactly("a landed after 12m0s: build b1 passed");
            return result.standardError().lines().toList();
        } finally {
            server.stop(0);
        }
    }

    private static void sendBody(HttpExchange exchange, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
            exchange.getResponseBody().write(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        }
    }
}
