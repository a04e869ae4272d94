package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.SessionId;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class MonitoringRoutesTest {
    @AutoClose
    private final ServerFixture server = new ServerFixture();

    @Test
    void streamResumesAfterLastEventIdAndEndsWithoutAQuorum() throws Exception {
        server.client.submitChange(createRequest("a", "x"));
        server.client.submitChange(createRequest("b", "x"));
        Iterator<String> resumed = openStream(
                server.createBuilder("/v1/events/stream?cursor=0", "bob").header("Last-Event-ID", "2"));
        Iterator<String> live = openStream(server.createBuilder("/v1/events/stream", "bob"));

        server.createClient("admin").getControls().pauseLanding("first\n\ndata: second");

        assertThat(readMessage(resumed)).containsExactly(": heartbeat", "id: 2");
        assertThat(readEvent(resumed)).startsWith("id: 3").last().asString().contains("\"change\":\"b\"");
        assertThat(readMessage(live)).containsExactly(": heartbeat", "id: 3");
        assertThat(readEvent(live))
                .isEqualTo(readEvent(resumed))
                .hasSize(2)
                .startsWith("id: 4")
                .last()
                .asString()
                .startsWith("data: {")
                .contains("landing_paused");
        server.service.quorum = CompletableFuture.failedFuture(
                new ServiceUnavailableException(ServiceUnavailableException.Reason.UNAVAILABLE, "no quorum"));
        assertThat(live).toIterable().noneMatch(line -> line.startsWith("data"));
        assertThat(server.sendAnonymousGet("/metrics").body()).contains("mergeq_raft_term");
    }

    @Test
    void streamRefusesACursorBeyondTheLog() throws Exception {
        assertThat(ServerFixture.parseError(server.sendGet("/v1/events/stream?cursor=9"))
                        .field())
                .isEqualTo("cursor");
    }

    @Test
    void metricsFollowTheQueueAndHoldNoUserText() {
        SessionId session = new SessionId("secret-session");
        server.client.submitChange(createRequest("secret-a", "secret-target"));
        server.client.submitChange(createRequest("secret-b", "secret-target"));
        server.service.applyCommand(new Command.OpenSession(session, "secret-worker", 4));
        server.service.applyCommand(new Command.FundBuild(new ChangeId("secret-a"), BuildKind.SPECULATIVE, List.of()));
        server.service.applyCommand(new Command.FundBuild(new ChangeId("secret-b"), BuildKind.SPECULATIVE, List.of()));
        server.service.applyCommand(
                new Command.FinishBuild(new BuildId(1), session, BuildReport.of(BuildResult.PASSED)));
        server.service.applyCommand(new Control.SetBudget(0, "secret-user"));

        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(
                                server.sendAnonymousGet("/metrics").body().lines())
                        .contains(
                                "mergeq_pending_changes 1.0",
                                "mergeq_budget_requested 0.0",
                                "mergeq_budget_effective 1.0",
                                "mergeq_builds{kind=\"speculative\",state=\"running\"} 1.0",
                                "mergeq_builds_finished_total{kind=\"speculative\",result=\"passed\"} 1.0",
                                "mergeq_final_changes_total{state=\"landed\"} 1.0",
                                "mergeq_land_latency_seconds_bucket{le=\"3600.0\"} 1")
                        .anyMatch(line -> line.startsWith("mergeq_land_latency_seconds_bucket{le=\"1.0\"}"))
                        .noneMatch(line -> line.contains("secret") || line.contains("alice")));
    }

    private static Iterator<String> openStream(HttpRequest.Builder request) throws Exception {
        return ServerFixture.HTTP
                .send(request.build(), HttpResponse.BodyHandlers.ofLines())
                .body()
                .iterator();
    }

    private static List<String> readMessage(Iterator<String> lines) {
        return Stream.generate(lines::next).takeWhile(line -> !line.isEmpty()).toList();
    }

    /** Skips further heartbeats, which a slow machine gets before the event. */
    private List<String> readEvent(Iterator<String> lines) {
        List<String> message = readMessage(lines);
        while (message.get(0).equals(": heartbeat")) {
            message = readMessage(lines);
        }
        return message;
    }
}
