package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.assertErrorCode;
import static io.mergeq.coordinator.http.ServerFixture.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueNames;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.logs.LogChunk;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Everything that belongs to the queue {@code hidden} has the text {@code secret} in it. Of the submitters, only {@code carol} may read that queue. */
class QueueAccessTest {
    private static final QueueName HIDDEN = new QueueName("hidden");
    private static final Map<String, String> BODIES = Map.of(
            "/v1/changes",
            "{'id':'new','targets':['x'],'simulation':{'duration_s':1}}",
            "/v1/change-batches",
            "{'changes':[{'id':'new','targets':['x'],'simulation':{'duration_s':1}}]}",
            "/v1/branch-submissions",
            "{'id':'new','ref':'fix'}",
            "/v1/change-confirmations",
            "{'changes':['pending']}",
            "/v1/change-cancellations",
            "{'changes':['pending']}",
            "/v1/ci-checks",
            "{'revision':1,'checks':['linux']}",
            "/v1/ci-run-releases",
            "{'runs':['b1']}",
            "/v1/queue/pause",
            "{'reason':'none'}",
            "/v1/queue/quarantine",
            "{'test':'a','until_ms':99999999999999}",
            "/v1/queue/end-quarantine",
            "{'test':'a'}");

    @AutoClose
    private ServerFixture server;

    private QueueClient admin;
    private QueueClient carol;

    @BeforeEach
    void fillQueue(@TempDir Path directory) {
        server = new ServerFixture(ClusterDefinition.createOnFreePorts(1, 10), directory);
        admin = server.createClient("admin");
        carol = server.createClient("carol").forQueue(HIDDEN.value());
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        server.service.applyCommand(new Command.OpenSession(new SessionId("s"), "w", 4));
        admin.getQueues().addQueue(new AddQueueRequest(HIDDEN.value(), ServerFixture.TOOLS_URL, "secret-branch", null));
        for (String id : List.of("pending", "final")) {
            carol.submitChange(new SubmitRequest(
                    id,
                    "secret-author",
                    "secret-title",
                    List.of("secret-target"),
                    0,
                    null,
                    SimulationSpec.of(1, 0, List.of())));
        }
        carol.cancelChange("final");
        server.service.applyCommand(Command.InQueue.addressCommand(
                HIDDEN, new Command.FundBuild(new ChangeId("pending"), BuildKind.SPECULATIVE, List.of())));
        admin.forQueue(HIDDEN.value()).getControls().pauseLanding("secret-reason");
        admin.forQueue(HIDDEN.value()).getControls().quarantineTest("secret-test", 99_999_999_999_999L, null);
        server.health.forQueue(HIDDEN).addCheck(HealthProblem.Kind.COMMIT_MISSING, () -> Optional.of("secret-problem"));
        server.health.addCheck(
                HealthProblem.Kind.CREDENTIALS_FILE_INVALID, () -> Optional.of("repositories/secret.yaml"));
        server.health.addCheck(HealthProblem.Kind.CI_RUN_STUCK, () -> Optional.of("secret-repository"));
        server.health.runChecks();
        server.log = Optional.of(new LogChunk(ByteString.copyFromUtf8("secret-log"), 10, true));
    }

    @Test
    void noRouteRevealsOrModifiesUnreadableQueue() throws Exception {
        long cursor = admin.getQueueSummary().eventCursor();
        Set<String> revealingRoutes = new TreeSet<>();
        for (String route : server.listRoutes()) {
            String[] parts = route.split(" ", 2);
            if (parts[0].equals("HEAD") || parts[1].equals("/v1/events/stream")) {
                continue;
            }
            for (String id : List.of("pending", "final", "b1")) {
                for (String query : List.of("", "?queue=hidden", "?queue=*", "?query=" + id)) {
                    String target = parts[1].replaceAll("\\{\\w+}", id) + query;
                    boolean submitsToDefault = parts[0].equals("POST")
                            && query.isEmpty()
                            && BODIES.getOrDefault(parts[1], "").contains("'new'");
                    if (!submitsToDefault) {
                        String body = sendRequest("alice", parts[0], target, BODIES.getOrDefault(parts[1], ""));
                        assertThat(body)
                                .as("%s %s", parts[0], target)
                                .doesNotContain("secret", ServerFixture.TOOLS_URL);
                        assertThat(body.replace("queue hidden does not exist", ""))
                                .as("%s %s", parts[0], target)
                                .doesNotContain("hidden");
                    }
                    if (parts[0].equals("GET")
                            && sendRequest("carol", "GET", target, "").contains("secret")) {
                        revealingRoutes.add(parts[1]);
                    }
                }
            }
        }

        assertThat(admin.getQueueSummary().eventCursor()).isEqualTo(cursor);
        assertThat(revealingRoutes)
                .as("the routes that have the data for a user with the right")
                .contains(
                        "/v1/builds/{id}/log",
                        "/v1/change-search",
                        "/v1/changes",
                        "/v1/changes/{id}",
                        "/v1/changes/{id}/explanation",
                        "/v1/controls",
                        "/v1/events",
                        "/v1/queue",
                        "/v1/queues",
                        "/v1/statistics",
                        "/v1/tests");
    }

    @Test
    void streamOmitsEventsOfUnreadableQueue() throws Exception {
        admin.submitChange(createRequest("last", "x"));
        carol.submitChange(createRequest("last-hidden", "x"));

        assertThat(readStreamUntil("alice", "\"last\""))
                .contains("session_opened")
                .doesNotContain("hidden");
        assertThat(readStreamUntil("carol", "last-hidden"))
                .contains("secret-reason")
                .doesNotContain("\"last\"");
    }

    @Test
    void userWithoutOwnRepositoryCannotUseDefaultQueue() {
        admin.submitChange(createRequest("d", "x"));
        QueueClient defaultQueue = carol.forQueue(QueueNames.DEFAULT);

        assertErrorCode(ErrorCode.NOT_FOUND, defaultQueue::getQueueSummary);
        assertErrorCode(ErrorCode.NOT_FOUND, () -> defaultQueue.submitChange(createRequest("e", "x")));
        assertErrorCode(ErrorCode.NOT_FOUND, () -> carol.getChange("d"));
        assertThat(carol.getQueues().listQueues().queues())
                .extracting(QueueDetail::name)
                .containsExactly("hidden");
    }

    @Test
    void queueDoesNotInheritDataOfRemovedQueueWithItsName() {
        removeHiddenQueue();
        admin.getQueues().addQueue(new AddQueueRequest(HIDDEN.value(), null, "public", null));
        QueueClient alice = server.client.forQueue(HIDDEN.value());

        assertThat(alice.listChanges(ChangeFilter.ALL, null, 10).changes()).isEmpty();
        assertThat(alice.getEvents(0, 100, Duration.ZERO).events()).hasSize(1);
        assertThat(server.sendGet("/v1/change-search?queue=hidden&query=final").body())
                .doesNotContain("secret");
        assertErrorCode(ErrorCode.NOT_FOUND, () -> alice.getChange("final"));
        assertErrorCode(ErrorCode.NOT_FOUND, () -> alice.getBuildLog("b1"));
        assertThat(admin.getBuildLog("b1").toString()).contains("secret-log");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsOfRemovedQueueKeepTheirRights(boolean isNameReused) {
        removeHiddenQueue();
        if (isNameReused) {
            admin.getQueues().addQueue(new AddQueueRequest(HIDDEN.value(), null, "public", null));
        }
        admin.submitChange(createRequest("later", "x"));
        admin.cancelChange("later");
        QueueClient allOfCarol = carol.forQueue(QueueNames.ALL);
        QueueClient allOfAlice = server.client.forQueue(QueueNames.ALL);

        assertThat(carol.getChange("final").state()).isEqualTo(ChangeState.CANCELLED);
        assertThat(carol.getBuildLog("b1").toString()).contains("secret-log");
        assertThat(listIds(allOfCarol)).containsExactly("pending", "final");
        assertThat(listIds(admin.forQueue(QueueNames.ALL))).containsExactly("later", "pending", "final");
        assertThat(listIds(allOfAlice)).containsExactly("later");
        for (QueueClient client : List.of(carol, allOfCarol)) {
            assertThat(client.getEvents(0, 100, Duration.ZERO).toString()).contains("secret-target");
        }
        assertThat(allOfAlice.getEvents(0, 100, Duration.ZERO).toString()).doesNotContain("secret");
    }

    @Test
    void writesForChangeOfRemovedQueueAreAnsweredFromTheHistory() throws Exception {
        removeHiddenQueue();
        long cursor = admin.getQueueSummary().eventCursor();

        assertThat(carol.cancelChange("final").state()).isEqualTo(ChangeState.CANCELLED);
        assertThat(sendRequest("carol", "POST", "/v1/change-cancellations", "{'changes':['final']}"))
                .contains("final")
                .doesNotContain("error");
        assertThat(sendRequest("admin", "POST", "/v1/changes/final/urgency?control_version=0", "{'urgent':true}"))
                .contains("change_final");
        assertErrorCode(ErrorCode.NOT_FOUND, () -> server.client.cancelChange("final"));
        assertErrorCode(ErrorCode.NOT_FOUND, () -> carol.getEvents(cursor, 100, Duration.ZERO));
        assertThat(admin.getQueueSummary().eventCursor()).isEqualTo(cursor);
    }

    @Test
    void delayedAdditionDoesNotUndoALaterRemoval() throws Exception {
        String target = "/v1/queues?control_version=" + admin.getQueueSummary().controlVersion();
        assertThat(sendRequest("admin", "POST", target, "{'name':'stable'}")).contains("\"name\":\"stable\"");
        admin.getQueues().removeQueue("stable");

        assertThat(sendRequest("admin", "POST", target, "{'name':'stable'}")).contains("stale_control");
    }

    @Test
    void listOfWorkersOmitsTheQuarantinesOfUnreadableQueues() {
        server.service.applyCommand(Command.InQueue.addressCommand(
                HIDDEN,
                new AttributionCommand.QuarantineWorker(
                        "w", new BuildId(1), List.of("secret-target"), new ChangeId("pending"), null)));

        assertThat(carol.getClusterStatus().workers().get(0).quarantine()).isNotNull();
        assertThat(server.client.getClusterStatus().workers().get(0).quarantine())
                .isNull();
    }

    private void removeHiddenQueue() {
        carol.cancelChange("pending");
        server.service.applyCommand(
                new Command.FinishBuild(new BuildId(1), new SessionId("s"), BuildReport.of(BuildResult.CANCELLED)));
        admin.getQueues().removeQueue(HIDDEN.value());
    }

    /** Reads pages of one change. */
    private static List<String> listIds(QueueClient client) {
        List<String> ids = new ArrayList<>();
        String cursor = null;
        do {
            ChangePage page = client.listChanges(ChangeFilter.ALL, cursor, 1);
            page.changes().forEach(change -> ids.add(change.id()));
            cursor = page.nextCursor();
        } while (cursor != null);
        return ids;
    }

    private String sendRequest(String user, String method, String target, String body) throws Exception {
        return ServerFixture.HTTP
                .send(
                        server.createBuilder(target, user)
                                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private String readStreamUntil(String user, String text) throws Exception {
        HttpRequest request =
                server.createBuilder("/v1/events/stream?queue=*&cursor=0", user).build();
        try (Stream<String> lines = ServerFixture.HTTP
                .send(request, HttpResponse.BodyHandlers.ofLines())
                .body()) {
            return lines.takeWhile(line -> !line.contains(text)).collect(Collectors.joining("\n"));
        }
    }
}
