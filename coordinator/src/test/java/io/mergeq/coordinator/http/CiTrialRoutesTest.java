package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ApiException;
import io.mergeq.api.CiTrial;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.RequiredCiChecks;
import io.mergeq.api.client.QueueClient;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CiTrialRoutesTest {
    @AutoClose
    private final ServerFixture server = new ServerFixture();

    private final QueueClient admin = server.createClient("admin");

    @BeforeEach
    void requireJobs() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        server.service.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "c0", false, List.of(), false, List.of(), List.of()), 0));
        server.service.applyCommand(new MainlineCommand.RequireJobs(
                "c0",
                List.of(
                        new RequiredJob("lint", "make", List.of(), List.of()),
                        new RequiredJob("a", "", List.of(), List.of(), List.of("linux")),
                        new RequiredJob("b", "", List.of(), List.of("x"), List.of("windows")))));
    }

    @Test
    void eachTrialHoldsOneSlotOfTheBudget() {
        admin.getControls().setBudget(2);

        assertThat(admin.startCiTrial(new CiTrial.Request(null, List.of("windows"))))
                .isEqualTo(new CiTrial("b1", "b2", List.of("linux"), List.of("a", "b")));
        assertThat(admin.startCiTrial(new CiTrial.Request("b", null)).checks()).containsExactly("windows");
        assertThat(sendRequest("admin", "{}")).startsWith("503").contains("no free slot");
    }

    @Test
    void refusesOtherUsersJobsAndChecks() {
        assertThat(sendRequest("alice", "{}")).startsWith("403");
        assertThat(sendRequest("admin", "{'job':'lint'}")).startsWith("400");
        assertThat(sendRequest("admin", "{'checks':['macos']}"))
                .startsWith("503")
                .contains("not yet [macos]");
        assertThat(admin.getQueueSummary().runningBuildCount()).isZero();
    }

    @Test
    void onlyAHigherRevisionReplacesRecordedChecks() {
        admin.recordCiChecks(new RequiredCiChecks(5, List.of("test (windows, 17)", "linux")));
        admin.recordCiChecks(new RequiredCiChecks(4, List.of("linux", "test (windows, 17)")));

        assertThatThrownBy(() -> admin.recordCiChecks(new RequiredCiChecks(4, List.of("macos"))))
                .hasMessageContaining("[linux, test (windows, 17)] at ci_revision 5");
        assertThatThrownBy(() -> server.createClient("alice").recordCiChecks(new RequiredCiChecks(6, List.of("macos"))))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
    }

    @Test
    void summarySaysThatBuildsNeedNoWorker() {
        assertThat(admin.getQueueSummary().usesTeamCi()).isTrue();
    }

    private String sendRequest(String user, String body) {
        HttpResponse<String> response = ServerFixture.HTTP
                .sendAsync(
                        server.createBuilder("/v1/ci-trials", user)
                                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .join();
        return response.statusCode() + " " + response.body();
    }
}
