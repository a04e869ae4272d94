package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.assertErrorCode;
import static io.mergeq.coordinator.http.ServerFixture.createRequest;
import static io.mergeq.coordinator.http.ServerFixture.parseError;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.ClusterStatus;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.EventPage;
import io.mergeq.api.client.QueueClient;
import io.mergeq.coordinator.submission.ChangeBatches;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadRoutesTest {
    @AutoClose
    private final ServerFixture server = new ServerFixture();

    @BeforeEach
    void submitChanges() {
        server.client.submitChange(createRequest("a", "x"));
        server.client.submitChange(createRequest("b", "x", "y"));
        server.createClient("bob").submitChange(createRequest("c", "z"));
        server.client.submitChange(createRequest("d", "z"));
    }

    @Test
    void headHasTheStatusOfGet() throws Exception {
        HttpRequest.Builder head =
                server.createBuilder("/v1/changes/absent", "alice").method("HEAD", HttpRequest.BodyPublishers.noBody());
        assertThat(ServerFixture.HTTP
                        .send(head.build(), HttpResponse.BodyHandlers.discarding())
                        .statusCode())
                .isEqualTo(404);
        head.setHeader("Authorization", "Bearer unknown");
        assertThat(ServerFixture.HTTP
                        .send(head.build(), HttpResponse.BodyHandlers.discarding())
                        .statusCode())
                .isEqualTo(401);
    }

    @Test
    void pageEndsEarlyWhenItsDependenciesAreCostlyToCount() {
        // Two interleaved families with many common targets, each with a queue of its own, are the worst case of the
        // search for dependencies.
        for (int index = 0; index < 1_000; index++) {
            String prefix = "family" + index % 2 + "/";
            List<String> targets =
                    IntStream.range(0, 200).mapToObj(target -> prefix + target).toList();
            ChangeSpec spec = new ChangeSpec(new ChangeId("wide" + index), "bot", "", targets, 1, null);
            server.service.applyCommand(
                    new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "bot", "")));
        }
        for (int index = 0; index < 400; index++) {
            List<String> targets = List.of("family" + index % 2 + "/" + index / 2);
            ChangeSpec spec = new ChangeSpec(new ChangeId("narrow" + index), "other", "", targets, 1, null);
            server.service.applyCommand(
                    new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "other", "")));
        }
        List<ChangeSummary> changes = new ArrayList<>();
        String cursor = null;
        do {
            long previousCount = countGraphSteps();
            ChangePage page =
                    server.client.listChanges(new ChangeFilter(ChangeState.PENDING, "bot", null), cursor, 1_000);
            assertThat(countGraphSteps() - previousCount).isLessThan(21_000_000);
            changes.addAll(page.changes());
            cursor = page.nextCursor();
        } while (cursor != null);

        assertThat(changes)
                .map(ChangeSummary::dependencyCount)
                .isEqualTo(
                        IntStream.range(0, 1_000).mapToObj(index -> index / 2).toList());
    }

    @Test
    void cancellationOfWideChangesIsDividedAmongEntries() {
        List<String> targets =
                IntStream.range(0, 10_000).mapToObj(index -> "target" + index).toList();
        List<ChangeId> ids = IntStream.range(0, 45)
                .mapToObj(index -> new ChangeId("wide" + index))
                .toList();
        for (ChangeId id : ids) {
            ChangeSpec spec = new ChangeSpec(id, "alice", "", targets, 1, null);
            server.service.applyCommand(
                    new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "alice", "")));
        }

        assertThat(ChangeBatches.divideChanges(server.service, ids))
                .containsExactly(ids.subList(0, 20), ids.subList(20, 40), ids.subList(40, 45));
        assertThat(server.client
                        .cancelChanges(ids.stream().map(ChangeId::value).toList())
                        .results())
                .hasSize(45)
                .allMatch(result -> result.error() == null);
        assertThat(server.client.getQueueSummary().pendingCount()).isEqualTo(4);
    }

    private long countGraphSteps() {
        return server.service
                .readCopy((queue, submissions) -> queue.getGraphStepCount())
                .join();
    }

    @Test
    void filtersByATargetOfTheGreatestLength() {
        assertThat(server.sendGet("/v1/changes?target=" + "%E7%95%8C".repeat(1_000))
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void reportsDependenciesBuildsAndVerdict() {
        assertThat(server.client.getChange("b").dependencies()).containsExactly("a");
        SessionId session = new SessionId("s");
        server.service.applyCommand(new Command.OpenSession(session, "worker", 4));
        server.service.applyCommand(new Command.FundBuild(new ChangeId("a"), BuildKind.SPECULATIVE, List.of()));
        assertThat(server.client.getQueueSummary().runningBuildCount()).isEqualTo(1);
        assertThat(server.client.getClusterStatus().workers())
                .containsExactly(new ClusterStatus.WorkerStatus("worker", 4, 1, false, false, null, null));

        BuildId build = server.service
                .readState(queue -> queue.getLedger()
                        .getCluster()
                        .getSessionRuns(session)
                        .get(0)
                        .getId())
                .join();
        server.service.applyCommand(new Command.FinishBuild(build, session, BuildReport.of(BuildResult.PASSED)));
        ChangeDetail change = server.client.getChange("a");
        assertThat(change.state()).isEqualTo(ChangeState.LANDED);
        assertThat(change.verdict().build()).isEqualTo(build.toString());
        assertThat(change.builds()).extracting(BuildDetail::result).containsExactly(BuildDetail.Result.PASSED);
        assertErrorCode(ErrorCode.CHANGE_FINAL, () -> server.client.cancelChange("a"));
        assertErrorCode(ErrorCode.NOT_FOUND, () -> server.client.getChange("unknown"));
    }

    @Test
    void reportsThatABuildFinishedAfterItsChangeBecameFinal() {
        SessionId session = new SessionId("s");
        server.service.applyCommand(new Command.OpenSession(session, "worker", 4));
        server.service.applyCommand(new Command.FundBuild(new ChangeId("a"), BuildKind.SPECULATIVE, List.of()));
        assertThat(server.client.cancelChange("a").builds())
                .extracting(BuildDetail::state)
                .containsExactly(BuildDetail.State.CANCELLING);

        server.service.applyCommand(
                new Command.FinishBuild(new BuildId(1), session, BuildReport.of(BuildResult.CANCELLED)));
        assertThat(server.client.getChange("a").builds())
                .extracting(BuildDetail::state)
                .containsExactly(BuildDetail.State.FINISHED);
    }

    @Test
    void listsOneInstantWhenAChangeBecomesFinalDuringTheRequest() {
        server.service.historyHook = () -> {
            if (Thread.currentThread().getName().startsWith("http")) {
                server.service.historyHook = () -> {};
                server.client.cancelChange("a");
            }
        };
        assertThat(listIds(ChangeFilter.ALL, 10)).containsExactly("a", "b", "c", "d");
        assertThat(listIds(ChangeFilter.ALL, 10)).containsExactly("b", "c", "d", "a");
    }

    @Test
    void listsPendingThenFinalChangesAtEveryPageSize() {
        server.client.cancelChange("a");
        server.client.cancelChange("d");
        for (int limit = 1; limit <= 5; limit++) {
            assertThat(listIds(ChangeFilter.ALL, limit)).containsExactly("b", "c", "d", "a");
            assertThat(listIds(new ChangeFilter(ChangeState.PENDING, null, null), limit))
                    .containsExactly("b", "c");
            assertThat(listIds(new ChangeFilter(ChangeState.CANCELLED, null, null), limit))
                    .containsExactly("d", "a");
            assertThat(listIds(new ChangeFilter(null, "alice", null), limit)).containsExactly("b", "d", "a");
            assertThat(listIds(new ChangeFilter(null, null, "x"), limit)).containsExactly("b");
        }
    }

    @Test
    void pagesEventsFromCursor() {
        EventPage first = server.client.getEvents(1, 3, Duration.ZERO);
        assertThat(first.events())
                .extracting(entry -> entry.event().findChangeId())
                .containsExactly("a", "b", "c");
        EventPage second = server.client.getEvents(first.nextCursor(), 3, Duration.ZERO);
        assertThat(second.events())
                .extracting(entry -> entry.event().findChangeId())
                .containsExactly("d");
        assertThat(server.client.getEvents(second.nextCursor(), 3, Duration.ofMillis(10)))
                .isEqualTo(new EventPage(
                        List.of(), null, server.client.getQueueSummary().eventCursor()));
    }

    @ParameterizedTest
    @CsvSource({"p,first all last", "q,all other last", "unlisted,all", "*,first all other last"})
    void listsChangesOfTargetInQueueOrder(String target, String expectedIds) {
        submitWithTargets("first", "p");
        submitWithTargets("all", "*");
        submitWithTargets("other", "q");
        submitWithTargets("cancelled", "p", "q");
        submitWithTargets("last", "p", "q");
        server.service.applyCommand(new Command.CancelChange(new ChangeId("cancelled"), "lister", false));

        assertThat(server.client
                        .listChanges(new ChangeFilter(null, null, target), null, 100)
                        .changes())
                .filteredOn(change -> change.author().equals("lister"))
                .extracting(ChangeSummary::id)
                .containsExactly(expectedIds.split(" "));
    }

    private void submitWithTargets(String id, String... targets) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "lister", "", List.of(targets), 1, null);
        server.service.applyCommand(
                new Command.SubmitChange(new Submission(spec, new Payload("", "", List.of()), "lister", "")));
    }

    @Test
    void endsPageOfLargeEventsBeforeItsLimit() {
        long cursor = server.client.getQueueSummary().eventCursor();
        List<String> targets =
                IntStream.range(0, 2_000).mapToObj(index -> "t" + index).toList();
        for (int index = 0; index < 101; index++) {
            ChangeSpec spec = new ChangeSpec(new ChangeId("large-" + index), "author", "", targets, 1, null);
            server.service.applyCommand(
                    new Command.SubmitChange(new Submission(spec, new Payload("", "", List.of()), "author", "")));
        }

        EventPage first = server.client.getEvents(cursor, 1_000, Duration.ZERO);

        assertThat(first.events()).hasSize(100);
        assertThat(server.client
                        .getEvents(first.nextCursor(), 1_000, Duration.ZERO)
                        .events())
                .hasSize(1);
    }

    @Test
    void completesLongPollsOnVerdict() throws Exception {
        assertThat(server.client.getChange("a", Duration.ofMillis(10)).state()).isEqualTo(ChangeState.PENDING);
        long cursor = server.client.getQueueSummary().eventCursor();

        Future<HttpResponse<String>> change = server.startGet("/v1/changes/a?wait_ms=25000");
        Future<HttpResponse<String>> events = server.startGet("/v1/events?wait_ms=25000&cursor=" + cursor);
        server.awaitLongPolls(2);
        server.client.cancelChange("a");
        assertThat(change.get(20, TimeUnit.SECONDS).body()).contains("\"state\":\"cancelled\"");
        assertThat(events.get(20, TimeUnit.SECONDS).body()).contains("change_cancelled");
    }

    @Test
    void omitsSimulationFromResponses() {
        server.client.cancelChange("a");
        for (String path : List.of("/v1/changes", "/v1/changes/a", "/v1/changes/b", "/v1/events")) {
            assertThat(server.sendGet(path).body()).contains("alice").doesNotContain("12345", "simulation");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/changes?limit=0,limit",
        "/v1/changes?state=done,state",
        "/v1/changes?cursor=7,cursor",
        "/v1/changes?author=%FF,author",
        "/v1/changes?status=pending,status",
        "/v1/changes?state=landed&target=x,target",
        "/v1/changes/a?wait_ms=x,wait_ms",
        "/v1/queue?state=pending,state",
        "/v1/user?name=mei,name",
        "/v1/events?cursor=999,cursor"
    })
    void namesInvalidQueryParameter(String path, String expectedField) throws IOException {
        assertThat(parseError(server.sendGet(path)).field()).isEqualTo(expectedField);
    }

    private List<String> listIds(ChangeFilter filter, int limit) {
        return listIds(server.client, filter, limit);
    }

    static List<String> listIds(QueueClient client, ChangeFilter filter, int limit) {
        List<String> ids = new ArrayList<>();
        String cursor = null;
        do {
            ChangePage page = client.listChanges(filter, cursor, limit);
            assertThat(page.changes()).hasSizeLessThanOrEqualTo(limit);
            page.changes().forEach(change -> ids.add(change.id()));
            cursor = page.nextCursor();
        } while (cursor != null);
        return ids;
    }
}
