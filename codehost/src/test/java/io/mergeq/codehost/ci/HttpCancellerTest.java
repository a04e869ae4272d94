package io.mergeq.codehost.ci;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpServer;
import io.mergeq.codehost.ci.CiCanceller.Progress;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.config.CiCancellation;
import io.mergeq.config.HttpTemplate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpCancellerTest {
    private static final CiRun RUN = new CiRun(
            "mergeq/build/b7", "a".repeat(40), List.of("linux", "macos"), new CiReporter.Account("ci"), Instant.EPOCH);

    private final List<Report> reports = new ArrayList<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();
    private volatile int responseStatus = 200;
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI() + " "
                        + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                exchange.sendResponseHeaders(
                        exchange.getRequestURI().getPath().equals("/b6") ? 400 : responseStatus, -1);
            }
        });
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void confirmsTheEndOnlyFromTheChecks() {
        assertThat(cancelRun("/${branch}/stop", "${run} ${branch} ${commit}")).isEqualTo(Progress.STOPPING);
        addStatus("linux", "ci", "error", "");
        addStatus("macos", "ci", "success", "");
        assertThat(cancelRun("/${branch}/stop", "")).isEqualTo(Progress.ENDED);

        assertThat(requests).containsExactly("PUT /mergeq%2Fbuild%2Fb7/stop b7 mergeq/build/b7 " + RUN.commit());
    }

    @Test
    void takesBuildNumbersOnlyFromOpenChecksOfTheCi() {
        addStatus("linux", "mallory", "pending", "/builds/1");
        addStatus("macos", "ci", "success", "/builds/2");
        assertThat(cancelRun("/${number}", "")).isEqualTo(Progress.NOT_FOUND);
        addStatus("linux", "ci", "pending", "/job/9/3/display/redirect?page=/4");
        addStatus("linux", "ci", "pending", "/builds/5#job-6");
        assertThat(cancelRun("/${number}", "")).isEqualTo(Progress.STOPPING);

        assertThat(requests).containsExactly("PUT /3 ", "PUT /5 ");
    }

    @Test
    void reportsARefusalWithoutTheUrl() {
        responseStatus = 403;

        assertThatThrownBy(() -> cancelRun("/${run}?key=hidden", ""))
                .hasMessageContainingAll("cannot cancel run b7", "status 403")
                .hasMessageNotContaining("hidden");
    }

    @Test
    void stopsTheBuildOfAFirstFailure() {
        addStatus("linux", "ci", "failure", "/builds/1");
        addStatus("macos", "ci", "success", "/builds/2");
        assertThat(cancelRun("/${number}", "")).isEqualTo(Progress.STOPPING);
        responseStatus = 409;
        assertThat(cancelRun("/${number}", "")).isEqualTo(Progress.ENDED);
        addStatus("linux", "ci", "failure", "/builds/1");
        assertThat(cancelRun("/${number}", "")).isEqualTo(Progress.ENDED);

        assertThat(requests).containsExactly("PUT /1 ", "PUT /1 ");
    }

    @Test
    void refusalOfOneRunStopsNoOtherRequest() {
        CiRun refused = new CiRun("mergeq/build/b6", "b".repeat(40), RUN.checks(), RUN.reporter(), Instant.EPOCH);

        assertThatThrownBy(() -> createCanceller("/${run}", "").cancelRuns(List.of(refused, RUN)))
                .isInstanceOfSatisfying(
                        PartialCancellationException.class,
                        error -> assertThat(error.getProgress()).isEqualTo(Map.of(RUN, Progress.STOPPING)))
                .hasMessageContaining("cannot cancel run b6");
        assertThat(requests).containsExactly("PUT /b6 ", "PUT /b7 ");
    }

    private void addStatus(String check, String login, String state, String path) {
        reports.add(Report.ofCommitStatus(check, login, state, "", "http://127.0.0.1" + path));
    }

    private Progress cancelRun(String path, String body) {
        return createCanceller(path, body).cancelRuns(List.of(RUN)).getOrDefault(RUN, Progress.UNSUPPORTED);
    }

    private HttpCanceller createCanceller(String path, String body) {
        CiHost host = new CiHost() {
            @Override
            public Map<CiRun, CiObservation> readObservations(List<CiRun> runs) {
                return Maps.toMap(runs, run -> new CiObservation(run.commit(), reports, List.of(), Instant.EPOCH));
            }

            @Override
            public CiCanceller getActionsCanceller() {
                return CiCanceller.UNSUPPORTED;
            }
        };
        HttpTemplate template = new HttpTemplate(
                "PUT", "http://127.0.0.1:" + server.getAddress().getPort() + path, List.of(), body, Optional.empty());
        return new HttpCanceller(host, new CiCancellation.HttpRequest(template));
    }
}
