package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.assertErrorCode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.ControlPage;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.client.ControlClient;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.RulesVersion;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControlRoutesTest {
    @AutoClose
    private final ServerFixture server = new ServerFixture();

    private final ControlClient controls = server.createClient("admin").getControls();

    @Test
    void onlyAdministratorsUseControlsButEveryUserListsThem() {
        ControlClient submitter = server.client.getControls();
        server.client.submitChange(ServerFixture.createRequest("a", "x"));
        assertErrorCode(ErrorCode.PERMISSION_DENIED, () -> submitter.pauseLanding("reason"));
        assertErrorCode(ErrorCode.PERMISSION_DENIED, submitter::resumeLanding);
        assertErrorCode(ErrorCode.PERMISSION_DENIED, () -> submitter.setBudget(1));
        assertErrorCode(ErrorCode.PERMISSION_DENIED, () -> submitter.setWorkerDrained("w", true));
        assertErrorCode(ErrorCode.PERMISSION_DENIED, () -> submitter.setWorkerDrained("w", false));
        assertErrorCode(ErrorCode.PERMISSION_DENIED, () -> submitter.setChangeUrgent("a", true));

        controls.setChangeUrgent("a", true);
        assertThat(controls.setBudget(7).budget()).isEqualTo(7);

        assertThat(server.client.getChange("a").urgent()).isTrue();
        ControlPage first = submitter.listControls(null, 1);
        assertThat(first.events()).extracting(LogEntry::event).containsExactly(new LogEvent.BudgetChanged(7, "admin"));
        assertThat(submitter.listControls(first.nextCursor(), 5).events())
                .extracting(LogEntry::event)
                .containsExactly(new LogEvent.UrgencyChanged("a", true, "admin"));
    }

    @Test
    void delayedCopiesDoNotUndoALaterRequest() throws Exception {
        controls.setBudget(1);
        controls.setBudget(2);

        assertThat(sendControl("/v1/queue/budget?control_version=0", "{'budget':1}")
                        .statusCode())
                .isEqualTo(200);
        assertThat(ServerFixture.parseError(sendControl("/v1/queue/budget?control_version=1", "{'budget':3}"))
                        .code())
                .isEqualTo(ErrorCode.STALE_CONTROL);

        assertThat(server.client.getQueueSummary().budget()).isEqualTo(2);
        assertThat(controls.listControls(null, 5).events()).hasSize(2);
    }

    @Test
    void requestThatEqualsAnUndoneOneIsStale() throws Exception {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V4));
        controls.pauseLanding("incident");
        String path = "/v1/queue/pause?control_version=0";
        assertThat(sendControl(path, "{'reason':'incident'}").statusCode()).isEqualTo(200);

        controls.resumeLanding();
        assertThat(ServerFixture.parseError(sendControl(path, "{'reason':'incident'}"))
                        .code())
                .isEqualTo(ErrorCode.STALE_CONTROL);
        assertThat(controls.listControls(null, 5).events()).hasSize(2);
    }

    /** An open bug: see journal/bugs/k25-late-pause.md. */
    @Test
    void delayedPauseWithoutAVersionDoesNotUndoALaterResume() throws Exception {
        sendControl("/v1/queue/pause", "{'reason':'incident'}");
        controls.resumeLanding();
        sendControl("/v1/queue/pause", "{'reason':'incident'}");

        assertThatThrownBy(() -> assertThat(server.client.getQueueSummary().landingPause())
                        .isNull())
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void routeWithoutFieldsRefusesOne() throws Exception {
        controls.pauseLanding("incident");
        String path = "/v1/queue/resume?control_version=1";
        assertThat(ServerFixture.parseError(sendControl(path, "{'allow_urgent':true}"))
                        .field())
                .isEqualTo("allow_urgent");
        assertThat(sendControl(path, "").statusCode()).isEqualTo(200);
    }

    @Test
    void pagesListEachChangeOnceWhateverMovesBetweenThem() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V4));
        List<String> ids = List.of("a", "b", "c", "d", "e", "f");
        ids.forEach(id -> server.client.submitChange(ServerFixture.createRequest(id, "t")));
        ChangeFilter filter = new ChangeFilter(null, null, null);
        for (boolean urgent : List.of(true, false)) {
            ChangePage first = server.client.listChanges(filter, null, 3);
            controls.setChangeUrgent("e", urgent);
            ChangePage second = server.client.listChanges(filter, first.nextCursor(), 10);

            assertThat(Stream.concat(first.changes().stream(), second.changes().stream()))
                    .map(ChangeSummary::id)
                    .containsExactlyInAnyOrderElementsOf(ids);
        }
    }

    @Test
    void urgentChangesAreListedFirstAcrossPages() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V2));
        ControlClient administrator = server.createClient("admin").getControls();
        Stream.of("a", "b", "c").forEach(id -> server.client.submitChange(ServerFixture.createRequest(id, "t")));

        assertThat(administrator
                        .pauseLandingExceptUrgent("incident")
                        .landingPause()
                        .allowUrgent())
                .isTrue();
        administrator.setChangeUrgent("c", true);
        administrator.setChangeUrgent("b", true);

        List<String> ids = new ArrayList<>();
        String cursor = null;
        do {
            ChangePage page = server.client.listChanges(new ChangeFilter(ChangeState.PENDING, null, null), cursor, 1);
            page.changes().forEach(change -> ids.add(change.id()));
            cursor = page.nextCursor();
        } while (cursor != null);
        assertThat(ids).containsExactly("b", "c", "a");
        assertThat(server.client.getChange("a").dependencies()).containsExactly("b", "c");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "/v1/queue/budget | {} | budget is required",
                "/v1/queue/budget | {'budget':-1} | budget must be at least 0",
                "/v1/queue/budget | {'budget':1.5} | budget",
                "/v1/queue/pause | {'reason':' '} | reason must not be blank",
                "/v1/queue/resume?version=0 | {} | not a known query parameter",
                "/v1/changes/a/urgency | {} | urgent is required",
                "/v1/queue/resume | {} | control_version is required",
                "/v1/queue/budget | {'budget':1} | control_version is required",
                "/v1/changes/a/urgency?control_version=0 | {'urgent':true} | change a does not exist",
                "/v1/workers/w/drain | {} | worker w has no open session"
            })
    void refusesInvalidRequestsWithoutEffect(String path, String body, String expectedMessage) throws Exception {
        assertThat(ServerFixture.parseError(sendControl(path, body)).message()).contains(expectedMessage);
        assertThat(server.client.getQueueSummary().controlVersion()).isZero();
    }

    private HttpResponse<String> sendControl(String path, String body) throws Exception {
        return ServerFixture.HTTP.send(
                server.createBuilder(path, "admin")
                        .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
