package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ControlEndpoint.FreezeWindowRequest;
import io.mergeq.api.ControlEndpoint.PauseRequest;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.NextStep;
import io.mergeq.api.client.ControlClient;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.coordinator.BuildRequestLimit;
import io.mergeq.coordinator.landing.FailureIsolation;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.core.model.Submission;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ExplanationRoutesTest {
    private static final SessionId SESSION = new SessionId("session");

    @AutoClose
    private final ServerFixture server = new ServerFixture();

    private long buildCount;

    @Test
    void namesTheChainOfDependenciesAndTheirSharedTargets() {
        submitChange("a", "x");
        submitChange("unrelated", "z");
        submitChange("b", "x", "y");
        submitChange("c", "y");

        ChangeExplanation explanation = explainChange("c");

        assertThat(explanation.waitReason()).isEqualTo(WaitReason.NO_CAPACITY);
        assertThat(explanation.estimate()).isNull();
        assertThat(explanation.blockingChain())
                .map(blocker -> blocker.change().id() + blocker.sharedTargets())
                .containsExactly("b[y]", "a[x]");
        assertThat(explanation.graph())
                .map(node -> node.id() + node.dependencies())
                .containsExactly("a[]", "b[a]", "c[b]");
    }

    @Test
    void estimatesOnceADurationIsKnownAndUnlessLandingIsPaused() {
        openSession();
        submitChange("a", "x");
        submitChange("b", "x");
        assertThat(explainChange("b").estimate()).isNull();

        runBuild("a", BuildResult.PASSED);
        assertThat(explainChange("a").summary()).isEqualTo("Landed: build b1 passed");
        assertThat(explainChange("b").waitReason()).isEqualTo(WaitReason.PLANNING);
        assertThat(explainChange("b").estimate()).isNotNull();

        server.createClient("admin").getControls().pauseLanding("release freeze");
        ChangeExplanation paused = explainChange("b");
        assertThat(paused.waitReason()).isEqualTo(WaitReason.PAUSED);
        assertThat(paused.summary()).contains("admin", "release freeze");
        assertThat(paused.estimate()).isNull();
    }

    @Test
    void namesTheEndOfATimedPauseAndOfAFreezeThatFollowsIt() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        openSession();
        submitChange("a", "x");
        submitChange("b", "x");
        runBuild("a", BuildResult.PASSED);
        ControlClient controls = server.createClient("admin").getControls();
        long untilMs = Instant.parse("2090-01-06T17:00:00Z").toEpochMilli();

        controls.pauseLanding(new PauseRequest("release", null, untilMs));
        ChangeExplanation paused = explainChange("b");
        assertThat(paused.summary()).endsWith("admin paused landing until Fri 2090-01-06 17:00 UTC: release");
        assertThat(paused.nextStep().actor()).isEqualTo(NextStep.Actor.NOBODY);
        assertThat(paused.estimate().earliestAtMs()).isEqualTo(untilMs);

        controls.setFreezeWindow(new FreezeWindowRequest("weekend", "Fri 16:00", "Mon 08:00", "UTC", null, null));
        ChangeExplanation frozen = explainChange("b");
        assertThat(frozen.summary()).contains("Mon 2090-01-09 08:00 UTC");
        assertThat(frozen.estimate().landAtMs())
                .isEqualTo(Instant.parse("2090-01-09T08:00:00Z").toEpochMilli());
    }

    @Test
    void namesAPauseOrFreezeInATruncatedCommitStatus() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        submitChange("a", "x");
        ControlClient controls = server.createClient("admin").getControls();
        String reason = "nobody is on call during the move of the data center";
        long untilMs = Instant.parse("2090-01-06T17:00:13Z").toEpochMilli();

        controls.pauseLanding(new PauseRequest(reason, null, untilMs));
        assertThat(formatCommitStatus("a")).contains("paused landing until Fri 2090-01-06 17:00:13 UTC");

        controls.resumeLanding();
        controls.setFreezeWindow(new FreezeWindowRequest("first-half", "00:00", "13:00", "UTC", reason, null));
        controls.setFreezeWindow(new FreezeWindowRequest("second-half", "12:00", "01:00", "UTC", reason, null));
        assertThat(formatCommitStatus("a")).contains("is frozen");
    }

    private String formatCommitStatus(String id) {
        String description = "Queued, expected to land by 2090-01-06 17:05 UTC. "
                + explainChange(id).summary();
        return new CommitStatus(CommitStatus.State.PENDING, description, "").description();
    }

    @Test
    void warnsOfAMergeConflictWithAPendingChange() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        openSession();
        submitChange("a", "x");
        submitChange("b", "x");
        server.service.landProbability = 0.0;
        String message = "change b: merge conflict in price.txt with change a";
        MergeFailure failure = new MergeFailure(new ChangeId("b"), FailureReason.MERGE_CONFLICT);

        server.service.applyCommand(new Command.FundBuild(new ChangeId("b"), BuildKind.SPECULATIVE, List.of()));
        server.service.applyCommand(new Command.FinishBuild(
                new BuildId(++buildCount), SESSION, new BuildReport(BuildResult.FAILED, List.of(), message, failure)));

        assertThat(explainChange("b").warning()).isEqualTo("It will probably fail: build b1 failed: " + message + ".");
    }

    @Test
    void givesNoEstimateOfZeroBehindADependencyThatAwaitsItsVerdict() {
        openSession();
        submitChange("earlier", "y");
        runBuild("earlier", BuildResult.PASSED);
        server.service.landProbability = 0.0;
        submitChange("a", "x");
        submitChange("b", "x");
        runBuild("a", BuildResult.FAILED);
        server.service.applyCommand(
                new Command.FundBuild(new ChangeId("b"), BuildKind.SPECULATIVE, List.of(new ChangeId("a"))));
        server.service.applyCommand(
                new Command.FinishBuild(new BuildId(++buildCount), SESSION, BuildReport.of(BuildResult.PASSED)));

        assertThat(explainChange("b").waitReason()).isEqualTo(WaitReason.DEPENDENCIES);
        ChangeExplanation explanation = explainChange("b");
        assertThat(Stream.concat(
                        Stream.ofNullable(explanation.estimate()).map(ChangeExplanation.Estimate::landAtMs),
                        Stream.ofNullable(
                                explanation.blockingChain().get(0).change().resolveAtMs())))
                .allMatch(timeMs -> timeMs > explanation.timeMs());
    }

    @Test
    void namesAnErrorOfOneChangeOnlyToPassedChangesThatWaitForIt() {
        openSession();
        submitChange("refused", "x");
        submitChange("unbuilt", "x");
        submitChange("dependent", "x");
        submitChange("earlier", "y");
        submitChange("independent", "y");
        runBuild("dependent", BuildResult.PASSED);
        runBuild("independent", BuildResult.PASSED);
        server.service.applyCommand(new MainlineCommand.SetRemoteError(
                FailureIsolation.formatProblem(new ChangeId("refused"), "declined")));

        assertThat(explainChange("unbuilt").waitReason()).isEqualTo(WaitReason.DEPENDENCIES);
        assertThat(explainChange("dependent").waitReason()).isEqualTo(WaitReason.REMOTE_ERROR);
        assertThat(explainChange("independent").waitReason()).isEqualTo(WaitReason.DEPENDENCIES);
    }

    @Test
    void namesTheOperatorIfAProtectionRefusesTheAccount() {
        openSession();
        submitChange("refused", "x");
        submitChange("dependent", "x");
        runBuild("dependent", BuildResult.PASSED);
        server.service.applyCommand(new MainlineCommand.SetRemoteError(FailureIsolation.formatProblem(
                new ChangeId("refused"), "Not allowed to push to protected branch release/1")));

        assertThat(explainChange("dependent").nextStep().toString()).contains("OPERATOR", "mergeq connect");
    }

    @Test
    void doesNotCallAbsentWorkersOutdated() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        submitChange("a", "x");
        server.service.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "tip", false, List.of(), false, List.of(), List.of()), 0));
        server.service.applyCommand(
                new MainlineCommand.RequireJobs("tip", List.of(new RequiredJob("test", "make", List.of(), List.of()))));

        assertThat(explainChange("a").summary()).contains("job test has no worker that accepts builds");
    }

    @Test
    void saysThatAChangeIsBeingBuiltDuringAnOutage() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        openSession();
        submitChange("fix", "x");
        server.service.applyCommand(new Command.FundBuild(new ChangeId("fix"), BuildKind.SPECULATIVE, List.of()));
        server.service.applyCommand(new AttributionCommand.SetOutage(new Outage(0, new BuildId(1), false)));

        assertThat(explainChange("fix").summary()).endsWith("It is being built, and can land if it passes.");
    }

    @Test
    void warnsOfAProbableFailureBeforeTheVerdict() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        openSession();
        submitChange("a", "x");
        assertThat(explainChange("a").warning()).isNull();

        runBuild("a", BuildResult.FAILED);
        runBuild("a", BuildResult.FAILED);

        ChangeExplanation explanation = explainChange("a");
        assertThat(explanation.change().state()).isEqualTo(ChangeState.PENDING);
        assertThat(explanation.warning())
                .isEqualTo("It may fail: build b2 failed, but an outage is not ruled out yet.");

        server.service.applyCommand(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.BASELINE, List.of("x"), new ChangeId("a"), SESSION, null));
        server.service.applyCommand(
                new Command.FinishBuild(new BuildId(++buildCount), SESSION, BuildReport.of(BuildResult.PASSED)));
        assertThat(explainChange("a").warning()).isEqualTo("It will probably fail: build b2 failed.");
    }

    @Test
    void reportsTheBudgetAsTheCauseOnlyWhileNoSlotIsFree() {
        openSession();
        submitChange("a", "x");
        submitChange("b", "x");
        server.service.applyCommand(new Command.FundBuild(new ChangeId("a"), BuildKind.SPECULATIVE, List.of()));
        assertThat(explainChange("b").waitReason()).isEqualTo(WaitReason.DEPENDENCIES);

        server.service.applyCommand(new Control.SetBudget(1, "admin"));
        assertThat(explainChange("b").waitReason()).isEqualTo(WaitReason.BUDGET);

        server.service.applyCommand(new Control.SetWorkerDrained("worker", true, "admin"));
        assertThat(explainChange("b").waitReason()).isEqualTo(WaitReason.NO_CAPACITY);
    }

    @Test
    void holdForVerificationHidesNoPauseOrProblem() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        submitChange("a", "x");
        server.service.applyCommand(new Command.HoldChanges(List.of(new ChangeId("a")), HoldReason.UNVERIFIED));
        assertThat(explainChange("a").summary()).contains("no worker accepts builds");

        openSession();
        assertThat(explainChange("a").summary()).contains("outside the queue");

        server.createClient("admin").getControls().pauseLanding("release freeze");
        assertThat(explainChange("a").waitReason()).isEqualTo(WaitReason.PAUSED);

        server.service.applyCommand(new AttributionCommand.SetOutage(new Outage(0, new BuildId(1), false)));
        assertThat(explainChange("a").waitReason()).isEqualTo(WaitReason.OUTAGE);
    }

    @Test
    void namesWhyActiveWorkersCannotBuildTheQueue() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        openSession();
        submitChange("a", "x");

        server.service.applyCommand(new Command.SetSessionLimits(SESSION, new SessionLimits(false, List.of(""))));
        assertThat(explainChange("a").summary()).contains("no worker can fetch this queue's repository");

        server.service.applyCommand(new Command.SetSessionLimits(SESSION, SessionLimits.NO_QUEUE_SUPPORT));
        server.service.applyCommand(new Control.SetQueue(
                QueueName.DEFAULT,
                QueueSettings.INITIAL.withOverrides(new QueueOverrides(null, null, "make", null)),
                "admin"));
        assertThat(explainChange("a").summary()).contains("the workers run a release that cannot build this queue");
    }

    @Test
    void warnsOnlyOfBuildsThatHoldTheChange() {
        server.service.landProbability = 0.1;
        openSession();
        submitChange("typo", "x");
        assertThat(explainChange("typo").landProbability()).isEqualTo(0.1);
        assertThat(explainChange("typo").warning()).isNull();

        submitChange("dependent", "x");
        runBuild("dependent", BuildResult.FAILED);

        assertThat(explainChange("typo").warning())
                .isEqualTo(
                        "It may fail: build b1 of dependent, which includes it, failed, but an outage is not ruled out yet.");
    }

    @Test
    void reportsAProblemInTheSummaryTheMetricsAndTheExplanation() {
        submitChange("a", "x");
        server.health.addCheck(HealthProblem.Kind.CI_UNAVAILABLE, () -> Optional.of("the CI system\nis down"));
        server.health.runChecks();

        assertThat(server.client.getQueueSummary().problems())
                .map(HealthProblem::message)
                .containsExactly("the CI system is down");
        assertThat(server.sendAnonymousGet("/metrics").body())
                .contains(
                        "mergeq_problem{kind=\"ci_unavailable\"} 1", "mergeq_problem{kind=\"worker_token_revoked\"} 0");
        assertThat(explainChange("a").summary()).isEqualTo("No build can start: the CI system is down");

        openSession();
        assertThat(explainChange("a").waitReason()).isEqualTo(WaitReason.PLANNING);
    }

    @Test
    void namesAWorkersProblemOnlyForAChangeWhoseBuildWasGivenUp() {
        openSession();
        submitChange("a", "x");
        submitChange("b", "y");
        runBuild("a", BuildResult.CANCELLED);
        server.health.addCheck(HealthProblem.Kind.WORKER_CANNOT_FETCH, () -> Optional.of("worker cannot fetch"));
        server.health.runChecks();

        assertThat(explainChange("a").summary()).endsWith("does not count against it: worker cannot fetch");
        assertThat(explainChange("b").waitReason()).isEqualTo(WaitReason.PLANNING);
    }

    @Test
    void abbreviatesLongListsOnlyInAnExplanation() {
        openSession();
        for (int index = 0; index <= 150; index++) {
            ChangeSpec spec = new ChangeSpec(new ChangeId("c" + index), "author", "", List.of("x"), 1, null);
            server.service.applyCommand(
                    new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "author", "")));
        }
        server.service.applyCommand(new Command.FundBuild(new ChangeId("c150"), BuildKind.SPECULATIVE, List.of()));

        ChangeDetail change = explainChange("c150").change();

        assertThat(change.dependencyCount()).isEqualTo(150);
        assertThat(change.dependencies())
                .hasSize(ChangeExplanation.MAX_LIST_LENGTH)
                .endsWith("c149");
        assertThat(change.builds().get(0).assumesLandedCount()).isEqualTo(150);
        assertThat(change.builds().get(0).assumesLanded())
                .hasSize(ChangeExplanation.MAX_LIST_LENGTH)
                .startsWith("c0");
        assertThat(server.client.getChange("c150").builds().get(0).assumesLanded())
                .hasSize(150);
    }

    @Test
    void refusesAnUnknownChangeWithoutWaiting() {
        ServerFixture.assertErrorCode(
                ErrorCode.NOT_FOUND, () -> server.client.explainChange("absent", Duration.ofSeconds(20)));
    }

    @Test
    void namesThePayloadLimitWhileNoBuildOfTheChangeFitsIt() {
        openSession();
        ChangeSpec spec = new ChangeSpec(new ChangeId("large"), "author", "", List.of("x"), 1, null);
        Payload payload =
                new Payload("test", "x".repeat(BuildRequestLimit.MAX_DEPENDENCY_PAYLOAD_BYTES + 1), List.of());
        server.service.applyCommand(new Command.SubmitChange(new Submission(spec, payload, "author", "")));
        submitChange("b", "x");

        server.service.applyCommand(new Command.FundBuild(new ChangeId("b"), BuildKind.SPECULATIVE, List.of()));
        assertThat(explainChange("b").summary()).contains("cannot start", "8388608 bytes");

        server.service.applyCommand(new Command.FundBuild(new ChangeId("b"), BuildKind.PROBE, List.of()));
        assertThat(explainChange("b").waitReason()).isEqualTo(WaitReason.BUILDING);
    }

    @Test
    void namesTheOtherMembersOfAGroupAndTheCauseOfASeparation() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V5));
        openSession();
        server.service.applyCommand(new Command.InitializeGroupSize(8));
        List.of("dependency", "a", "b", "c", "d").forEach(id -> submitChange(id, "x"));
        server.service.applyCommand(new Command.FundGroup(
                Stream.of("a", "b", "c", "d").map(ChangeId::new).toList(),
                BuildKind.SPECULATIVE,
                List.of(),
                List.of()));

        ChangeExplanation running = explainChange("b");
        assertThat(running.summary())
                .startsWith("It is being built with a, c and 1 more to save build slots. If build b1 passes");
        assertThat(running.change().builds().get(0).members()).containsExactly("a", "b", "c", "d");

        server.service.applyCommand(
                new Command.FinishBuild(new BuildId(1), SESSION, BuildReport.of(BuildResult.PASSED)));
        assertThat(explainChange("b").waitReason()).isEqualTo(WaitReason.DEPENDENCIES);
        assertThat(explainChange("b").summary()).startsWith("A build with a, c and 1 more passed.");

        server.service.applyCommand(new MainlineCommand.SeparateChange(new ChangeId("b"), "it did not merge"));
        server.service.applyCommand(new Command.FundBuild(new ChangeId("b"), BuildKind.SPECULATIVE, List.of()));
        assertThat(explainChange("b").summary()).endsWith("It needs a build of its own: it did not merge");
    }

    @Test
    void showsAChangeThatIsVerifiedOutsideTheQueueAsBuilding() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V5));
        openSession();
        List<ChangeId> ids = List.of(new ChangeId("a"), new ChangeId("b"));
        ids.forEach(id -> submitChange(id.value(), "x"));
        server.service.applyCommand(new Command.HoldChanges(ids, HoldReason.UNVERIFIED));
        assertThat(explainChange("a").waitReason()).isEqualTo(WaitReason.BUDGET);

        server.service.applyCommand(new Command.FundGroup(ids, BuildKind.PROBE, List.of(), List.of()));

        assertThat(explainChange("a").waitReason()).isEqualTo(WaitReason.BUILDING);
        assertThat(explainChange("a").summary()).contains("built with b", "only tests them", "overloaded");
    }

    private void openSession() {
        server.service.applyCommand(new Command.OpenSession(SESSION, "worker", 4));
    }

    private void submitChange(String id, String... targets) {
        server.client.submitChange(ServerFixture.createRequest(id, targets));
    }

    private void runBuild(String id, BuildResult result) {
        server.service.applyCommand(new Command.FundBuild(new ChangeId(id), BuildKind.SPECULATIVE, List.of()));
        server.service.applyCommand(
                new Command.FinishBuild(new BuildId(++buildCount), SESSION, BuildReport.of(result)));
    }

    private ChangeExplanation explainChange(String id) {
        return server.client.explainChange(id, Duration.ZERO);
    }
}
