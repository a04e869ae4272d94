package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.assertErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildTests;
import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.CiRunList;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.FailedTestDetail;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.TestUploadResult;
import io.mergeq.api.client.QueueClient;
import io.mergeq.coordinator.reporting.WaitStatus;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CiRunRoutesTest {
    private static final List<String> CHECKS = List.of("ci/linux", "ci/windows");
    private static final BuildId RUN = new BuildId(2);
    private static final String FAILURE_REPORT =
            "<testsuite><testcase classname='Cart' name='adds'><failure message='&lt;b>3&lt;/b>'/></testcase></testsuite>";

    @AutoClose
    private final ServerFixture server = new ServerFixture();

    @BeforeEach
    void pushRun() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V5));
        server.service.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "c0", false, List.of(), false, List.of(), List.of()), 0));
        server.service.applyCommand(new MainlineCommand.RequireJobs(
                "c0", List.of(new RequiredJob("ci", "", List.of(), List.of(), CHECKS))));
        ChangeSpec spec = new ChangeSpec(new ChangeId("a"), "alice", "title", List.of("x"), 1, null);
        server.service.applyCommand(new Command.SubmitChange(
                new Submission(spec, new Payload("test/1", "", List.of()), "alice", "digest")));
        server.service.applyCommand(new Command.AdoptCiBranches(List.of()));
        server.service.applyCommand(new Command.FundBuild(spec.id(), BuildKind.SPECULATIVE, List.of()));
        server.service.applyCommand(new Command.RecordCiBranches(List.of(new CiBranch(RUN, "c1", CHECKS, 0, 1))));
    }

    @Test
    void listNamesTheBranchAndTheStateOfEachCheck() {
        server.service.applyCommand(new Command.RecordCiStart(RUN, "page", 1, List.of("running", "queued")));

        assertThat(server.client.listCiRuns().runs()).singleElement().satisfies(run -> {
            assertThat(List.of(run.id(), run.build(), run.change(), run.branch(), run.commit(), run.url()))
                    .containsExactly("b2", "b1", "a", "mergeq/build/b2", "c1", "page");
            assertThat(run.checks())
                    .containsExactly(
                            new CiRunList.CiCheck("ci/linux", "running"),
                            new CiRunList.CiCheck("ci/windows", "queued"));
        });
    }

    @Test
    void onlyAnAdministratorReleasesARunAndItsBuildGetsAnother() {
        assertErrorCode(ErrorCode.PERMISSION_DENIED, () -> server.client.releaseCiRuns(List.of("b2")));
        QueueClient admin = server.createClient("admin");

        assertThat(admin.releaseCiRuns(List.of("b2")).runs())
                .map(CiRunList.CiRun::id)
                .containsExactly("b2");

        assertThat(admin.releaseCiRuns(List.of("b2")).runs()).isEmpty();
        assertThat(admin.listCiRuns().runs())
                .map(run -> run.id() + " of " + run.build())
                .containsExactly("b3 of b1");
    }

    @Test
    void explanationFollowsTheRunAndNamesItsProblem() {
        assertThat(explainChange()).contains("waits for the team's CI to start");
        server.health.addCheck(HealthProblem.Kind.CI_RUN_STUCK, () -> Optional.of("check ci/linux never reported"));
        server.health.runChecks();
        assertThat(explainChange()).contains("check ci/linux never reported");
        assertThat(new WaitStatus(WaitReason.NO_CAPACITY, explainChange(), false).formatHeadline())
                .as("a pull request's status, which is written again whenever it changes")
                .doesNotContain("ci/linux");

        server.health.addCheck(HealthProblem.Kind.CI_RUN_STUCK, Optional::empty);
        server.health.runChecks();
        server.service.applyCommand(new Command.RecordCiStart(RUN, "page", 1, List.of("running", "queued")));
        assertThat(explainChange()).contains("1 build is running");
    }

    @Test
    void uploadsNameTheFailedTestsOfTheRunningBuild() throws Exception {
        BuildTests.Test quarantined = new BuildTests.Test("y", "Cart#flaky", BuildTests.TestResult.FAILED, 1, null);
        BuildTests tests = new BuildTests(
                List.of(new BuildTests.Target("y", BuildTests.TargetResult.PASSED)), List.of(quarantined), 0, null);

        assertThat(server.createClient("ci").uploadTests("b2", tests)).isEqualTo(new TestUploadResult("b2", 1, 0));
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(uploadXml("ci", "b2", FAILURE_REPORT).statusCode()).isEqualTo(200);
        }

        assertThat(server.client.getChange("a").builds().get(0).failedTests())
                .containsExactly(new FailedTestDetail("x", "Cart#adds", "<b>3</b>"));
        assertThat(server.client.getBuildTests("b2").tests())
                .containsExactly(
                        quarantined,
                        new BuildTests.Test("x", "Cart#adds", BuildTests.TestResult.FAILED, 0, "<b>3</b>"));
        assertErrorCode(ErrorCode.NOT_FOUND, () -> server.createClient("carol").getBuildTests("b2"));
    }

    @Test
    void passedRunKeepsItsUploadedFailuresAsTolerated() throws Exception {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V6));
        BuildTests.Test quarantined = new BuildTests.Test("y", "Cart#flaky", BuildTests.TestResult.FAILED, 1, null);
        server.createClient("ci")
                .uploadTests(
                        "b2",
                        new BuildTests(
                                List.of(new BuildTests.Target("y", BuildTests.TargetResult.PASSED)),
                                List.of(quarantined),
                                0,
                                null));
        assertThat(server.client.getChange("a").builds().get(0).failedTests()).isNull();
        assertThat(uploadXml("ci", "b2", FAILURE_REPORT).statusCode()).isEqualTo(200);
        server.service.applyCommand(new Command.RecordCiStart(RUN, "page", 2, List.of("passed", "passed")));

        server.service.applyCommand(new Command.FinishCiRun(RUN, BuildReport.of(BuildResult.PASSED), true));

        assertThat(server.client.getChange("a").builds().get(0).failedTests())
                .map(FailedTestDetail::name)
                .containsExactly("Cart#flaky", "Cart#adds");
    }

    @Test
    void checkThatIsOpenAfterTheResultCanUpload() throws Exception {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V6));
        server.service.applyCommand(new Command.FinishCiRun(
                RUN, BuildReport.of(BuildResult.FAILED), /* hasBranch= */ true, /* keepsSlot= */ true));

        assertThat(uploadXml("tools-ci", "b2", FAILURE_REPORT).statusCode()).isEqualTo(404);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(uploadXml("ci", "b2", FAILURE_REPORT).statusCode()).isEqualTo(200);
        }

        assertThat(server.createClient("admin").getBuildTests("b2").tests()).hasSize(1);
        assertThat(server.client.getChange("a").builds().get(0).failedTests())
                .containsExactly(new FailedTestDetail("x", "Cart#adds", "<b>3</b>"));
    }

    @Test
    void uploadNeedsAValidReportAnUnfinishedRunAndAReporterOfItsRepository() throws Exception {
        assertThat(uploadXml("ci", "b2", "<!DOCTYPE a []>" + FAILURE_REPORT).body())
                .contains("invalid_request", "DOCTYPE");
        assertThat(uploadXml("ci", "b2", " ".repeat(ServerFixture.LIMITS.maxRequestBytes()) + FAILURE_REPORT)
                        .statusCode())
                .isEqualTo(413);
        assertThat(uploadXml("ci", "b1", FAILURE_REPORT).statusCode()).isEqualTo(404);
        assertThat(uploadXml("tools-ci", "b2", FAILURE_REPORT).statusCode()).isEqualTo(404);
        assertThat(uploadXml("alice", "b2", FAILURE_REPORT).statusCode()).isEqualTo(404);
        server.createClient("admin").releaseCiRuns(List.of("b2"));
        assertThat(uploadXml("ci", "b2", FAILURE_REPORT).statusCode()).isEqualTo(404);

        assertThat(server.client.getChange("a").builds().get(0).failedTests()).isNull();
        assertErrorCode(ErrorCode.NOT_FOUND, () -> server.client.getBuildTests("b2"));
    }

    /** A sign-out concerns only a session, which a reporter cannot get. */
    @Test
    void reporterMayUseNoOtherRoute() throws Exception {
        for (String route : server.listRoutes()) {
            String[] parts = route.replaceAll("\\{\\w+}", "b2").split(" ", 2);
            if (parts[1].startsWith("/v1/") && !route.matches("POST /v1/(builds/.*/test.*|sign-out)")) {
                HttpRequest request = server.createBuilder(parts[1], "ci")
                        .method(parts[0], HttpRequest.BodyPublishers.noBody())
                        .build();
                assertThat(ServerFixture.HTTP
                                .send(request, HttpResponse.BodyHandlers.discarding())
                                .statusCode())
                        .as(route)
                        .isEqualTo(403);
            }
        }
    }

    @Test
    void rawUploadLosesItsMessagesByDefault() throws Exception {
        assertThat(uploadXml("ci", "b2", FAILURE_REPORT, "").statusCode()).isEqualTo(200);

        assertThat(server.client.getBuildTests("b2").tests())
                .containsExactly(new BuildTests.Test("x", "Cart#adds", BuildTests.TestResult.FAILED, 0, null));
        assertThat(server.client.getChange("a").toString())
                .contains("Cart#adds")
                .doesNotContain("<b>3</b>");
    }

    private HttpResponse<String> uploadXml(String user, String run, String xml) throws Exception {
        return uploadXml(user, run, xml, "&messages=true");
    }

    private HttpResponse<String> uploadXml(String user, String run, String xml, String parameters) throws Exception {
        return ServerFixture.HTTP.send(
                server.createBuilder("/v1/builds/" + run + "/test-reports?target=x" + parameters, user)
                        .POST(HttpRequest.BodyPublishers.ofString(xml))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private String explainChange() {
        return server.client.explainChange("a", Duration.ZERO).summary();
    }
}
