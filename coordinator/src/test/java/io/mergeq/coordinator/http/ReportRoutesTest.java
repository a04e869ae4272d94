package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ApiJson;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeSearchPage;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueStatistics;
import io.mergeq.api.QueueStatistics.ContendedTarget;
import io.mergeq.api.QueueStatistics.FlakyTarget;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportRoutesTest {
    private static final SessionId SESSION = new SessionId("session");

    @AutoClose
    private final ServerFixture server = new ServerFixture();

    @BeforeEach
    void landOneChangeAfterAFlake() {
        server.service.applyCommand(new Command.OpenSession(SESSION, "worker", 4));
        server.client.submitChange(ServerFixture.createRequest("flaky", "//x"));
        long buildCount = 0;
        for (BuildReport report :
                List.of(new BuildReport(BuildResult.FAILED, List.of("//x"), ""), BuildReport.of(BuildResult.PASSED))) {
            server.service.applyCommand(new Command.FundBuild(new ChangeId("flaky"), BuildKind.SPECULATIVE, List.of()));
            server.service.applyCommand(new Command.FinishBuild(new BuildId(++buildCount), SESSION, report));
        }
        server.client.submitChange(ServerFixture.createRequest("first", "//x", "//y"));
        server.client.submitChange(ServerFixture.createRequest("second", "//y"));
        server.client.submitChange(ServerFixture.createRequest("wide", "*"));
    }

    @Test
    void reportsLatencyBudgetUseAndTargets() {
        server.service.applyCommand(new Command.FundBuild(new ChangeId("second"), BuildKind.PROBE, List.of()));
        ChangeDetail landed = server.client.getChange("flaky");

        QueueStatistics statistics = server.client.getStatistics();

        assertThat(statistics.latencyHistory())
                .map(QueueStatistics.Latency::p99Ms)
                .containsExactly(Objects.requireNonNull(landed.resolvedAtMs()) - landed.acceptedAtMs());
        assertThat(statistics.budgetUse())
                .filteredOn(use -> use.runningCount() == 1)
                .map(QueueStatistics.BudgetUse::kind)
                .containsExactly(BuildDetail.Kind.PROBE);
        assertThat(statistics.contendedTargets())
                .containsExactly(new ContendedTarget("*", 1, 2), new ContendedTarget("//y", 2, 1));
        assertThat(statistics.flakyTargets()).containsExactly(new FlakyTarget("//x", 1, 1));
    }

    @Test
    void onlyAnAdministratorMayReplayTheHistory() {
        ServerFixture.assertErrorCode(
                ErrorCode.PERMISSION_DENIED, () -> server.createClient("alice").pollWhatIf(List.of(1), 0, 1));
    }

    @Test
    void coversOnlyTheRequestedTimeRange() throws IOException {
        long resolvedAtMs =
                Objects.requireNonNull(server.client.getChange("flaky").resolvedAtMs());

        assertThat(server.client.getStatistics(resolvedAtMs, resolvedAtMs + 1).outcomeCount())
                .isOne();
        assertThat(server.client.getStatistics(resolvedAtMs + 1, null).outcomeCount())
                .isZero();
        assertThat(server.client.getStatistics(null, resolvedAtMs).flakyTargets())
                .isEmpty();
        assertThat(ServerFixture.parseError(server.sendGet("/v1/statistics?since_ms=2&until_ms=1"))
                        .message())
                .contains("until_ms");
    }

    @Test
    void searchesForLiteralTextInAnyCase() throws IOException {
        assertThat(searchIds("query=F")).containsExactly("first", "flaky");
        assertThat(searchIds("query=//Y")).containsExactly("first", "second");
        assertThat(searchIds("query=flaky")).containsExactly("flaky");
        assertThat(searchIds("query=.*")).isEmpty();
        assertThat(searchIds("query=alice&offset=1&limit=2")).containsExactly("second", "wide");

        server.client.cancelChange("first");
        assertThat(searchIds("")).containsExactly("second", "wide", "first", "flaky");
        assertThat(searchIds("state=cancelled")).containsExactly("first");
    }

    @Test
    void searchesTheTargetsOfFinalChangesAndOfChangesNewerThanTheLastSearch() throws IOException {
        assertThat(searchIds("query=//x")).containsExactly("first", "flaky");
        assertThat(searchIds("target=//x")).containsExactly("first", "wide", "flaky");

        List<String> targets =
                IntStream.range(100, 300).mapToObj(index -> "//x" + index).toList();
        ChangeSpec spec = new ChangeSpec(new ChangeId("large"), "author", "", targets, 1, null);
        server.service.applyCommand(
                new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "alice", "")));
        server.client.cancelChange("large");

        assertThat(searchIds("query=//x")).containsExactly("first", "large", "flaky");
        assertThat(searchIds("target=//x")).containsExactly("first", "wide", "flaky");
        assertThat(searchIds("query=x299")).containsExactly("large");
        assertThat(searchIds("target=//x299&state=cancelled")).containsExactly("large");
    }

    @Test
    void searchesForUrgentAndHeldChanges() throws IOException {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        server.createClient("admin").getControls().setChangeUrgent("first", true);
        server.service.applyCommand(new Command.HoldChanges(List.of(new ChangeId("wide")), HoldReason.UNVERIFIED));
        assertThat(searchIds("flag=urgent")).containsExactly("first");
        assertThat(searchIds("flag=held")).isEmpty();

        server.service.applyCommand(new Command.HoldSuspect(new ChangeId("second")));
        assertThat(searchIds("flag=held")).containsExactly("second");
        assertThat(ServerFixture.parseError(server.sendGet("/v1/change-search?flag=red"))
                        .message())
                .contains("flag", "urgent");
    }

    @Test
    void servesThePageWithoutATokenUnderAContentSecurityPolicy() {
        HttpResponse<String> response = server.sendAnonymousGet("/");

        assertThat(response.body()).contains("<title>mergeq</title>");
        assertThat(response.headers().firstValue("Content-Security-Policy").orElseThrow())
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe");
    }

    private List<String> searchIds(String parameters) throws IOException {
        return ApiJson.MAPPER
                .readValue(server.sendGet("/v1/change-search?" + parameters).body(), ChangeSearchPage.class)
                .changes()
                .stream()
                .map(ChangeSummary::id)
                .toList();
    }
}
