package io.mergeq.coordinator.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.storage.QueueStore;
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
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.state.Run;
import io.mergeq.git.GitChange;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.targets.GraphEdit;
import io.mergeq.git.targets.Target;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AddedDependenciesTest {
    private static final SessionId SESSION = new SessionId("session");
    private static final String COMMIT = "a".repeat(40);

    private final QueueStore store = QueueStore.createInMemory();
    private final AddedDependencies dependencies = new AddedDependencies(store);

    @BeforeEach
    void initializeQueue() {
        applyCommand(new Command.InitializeQueue(10));
        applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        applyCommand(new Command.OpenSession(SESSION, "worker", 10));
        applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, COMMIT, false, List.of(), false, List.of(), List.of()), 0));
    }

    @Test
    void failureBehindANewEdgeNamesNoTargetWhileAnEarlierChangeMayExplainIt() {
        submitChange("library", GraphEdit.NONE, "lib");
        submitChange("caller", createEdge("app", "lib"), "app", "lib");
        submitChange("later", GraphEdit.NONE, "app", "lib", "web");

        assertThat(correctTargets(fundBuild("caller", "library"), "app")).isEmpty();
        assertThat(correctTargets(fundBuild("caller"), "app")).isEmpty();
        assertThat(correctTargets(fundBuild("later", "library"), "app")).isEmpty();
        assertThat(correctTargets(fundBuild("later"), "web")).containsExactly("web");
        assertThat(correctTargets(fundBuild("later", "caller"), "app")).containsExactly("app");
    }

    @Test
    void failureBehindANewEdgeNamesNoTargetIfAnIncludedChangeHasNotLanded() {
        submitChange("library", GraphEdit.NONE, "lib");
        submitChange("caller", createEdge("app", "lib"), "app", "lib");
        Run withLibrary = fundBuild("caller");
        applyCommand(new Command.CancelChange(new ChangeId("library"), "ada", false));

        assertThat(correctTargets(withLibrary, "app")).isEmpty();
        assertThat(correctTargets(fundBuild("caller"), "app")).containsExactly("app");
    }

    @Test
    void passOfATargetThatMayUseANewEdgeIsRemoved() {
        submitChange("caller", createEdge("app", "lib"), "app");
        submitChange("later", GraphEdit.NONE, "app", "web");
        BuildReport pass = BuildReport.of(BuildResult.PASSED)
                .withTestResults(new TestResults(List.of(), List.of("app", "web"), true, true));

        assertThat(dependencies
                        .correctReport(fundBuild("later"), pass)
                        .testResults()
                        .passedTargets())
                .containsExactly("web");
        assertThat(dependencies.correctReport(fundBuild("later", "caller"), pass))
                .isEqualTo(pass);
    }

    @Test
    void failureReportsTheDependenciesThatItsTreeAdds() {
        submitChange("parent", createEdge("new-lib", "lib"), "new-lib");
        submitChange("child", createEdge("new-app", "new-lib"), "new-app", "new-lib");
        submitChange("other", GraphEdit.NONE, "lib", "other");
        BuildReport failure = BuildReport.of(BuildResult.FAILED);
        Run child = fundBuild("child");

        assertThat(listAddedDependencies(child, failure)).containsExactly("lib", "new-lib");
        assertThat(listAddedDependencies(child, BuildReport.of(BuildResult.LOST)))
                .containsExactly("lib", "new-lib");
        assertThat(listAddedDependencies(child, BuildReport.SESSION_END)).isEmpty();
        assertThat(listAddedDependencies(fundBuild("child", "parent"), failure)).containsExactly("new-lib");
        assertThat(listAddedDependencies(fundBuild("other"), failure.withAddedDependencies(List.of("app"))))
                .isEmpty();
    }

    @Test
    void onlyACheckWithoutAnExistingTargetGetsASubstitute() {
        submitNewTarget();
        submitChange("edge", createEdge("web", "lib"), "web");

        assertThat(listRequestedTargets(fundCheck("new"))).containsExactly("lib", "new");
        assertThat(listRequestedTargets(fundCheck("ignored:docs", "new")))
                .containsExactly("ignored:docs", "lib", "new");
        assertThat(listRequestedTargets(fundCheck("new", "web"))).containsExactly("new", "web");
        assertThat(listRequestedTargets(fundCheck("web"))).containsExactly("web");
        assertThat(listRequestedTargets(fundBuild("module"))).containsExactly("new");
    }

    @Test
    void checkOfANewTargetOmitsAnUnrelatedBrokenTarget() {
        submitNewTarget();
        BuildId check = fundCheck("lib").getId();
        applyCommand(new Command.FinishBuild(check, SESSION, BuildReport.of(BuildResult.FAILED)));
        applyCommand(new AttributionCommand.DeclareMainlineFault(check, true));

        assertThat(listRequestedTargets(fundCheck("new"))).containsExactly("new", "web");
    }

    @Test
    void substitutesAlternateUntilOnePasses() {
        submitNewTarget();
        List<List<String>> requests = new ArrayList<>();
        for (BuildResult result :
                List.of(BuildResult.FAILED, BuildResult.LOST, BuildResult.FAILED, BuildResult.PASSED)) {
            Run check = fundCheck("new");
            requests.add(listRequestedTargets(check));
            applyCommand(new Command.FinishBuild(check.getId(), SESSION, BuildReport.of(result)));
        }

        assertThat(requests).map(targets -> targets.contains("web")).containsExactly(false, true, false, true);
        assertThat(listRequestedTargets(fundCheck("new"))).containsExactly("new", "web");
    }

    @Test
    void ciJobWithoutAPassGetsTheCheckOfADeferredFailure() {
        submitChange("change", GraphEdit.NONE, "app", "lib");
        Run first = fundBuild("change");

        assertThat(dependencies.createRequest(first).checkTargets()).isEmpty();
        BuildReport failure = new BuildReport(BuildResult.FAILED, List.of("app"), "");
        applyCommand(new Command.FinishBuild(first.getId(), SESSION, failure));
        applyCommand(new Command.FailChange(new ChangeId("change"), null));
        BuildId check = fundCheck("app", "web").getId();
        applyCommand(new Command.FinishBuild(check, SESSION, BuildReport.of(BuildResult.PASSED)));
        SessionId job = SessionId.forJob(0, "job-1");
        applyCommand(new Command.OpenSession(job, "job-1", 1));
        applyCommand(new AttributionCommand.FundConfirmation(new ChangeId("change"), job, null));

        assertThat(dependencies.createRequest(getLastRun()).checkTargets()).containsExactly("app");
    }

    @Test
    void jobIsRepairedOnlyIfTheMainlineHasFailedItOnAnotherWorker() {
        applyCommand(new MainlineCommand.RequireJobs(
                COMMIT, List.of(new RequiredJob("test", "false", List.of(), List.of()))));
        SessionId first = new SessionId("first");
        SessionId other = new SessionId("other");
        applyCommand(new Control.SetWorkerDrained("worker", true, "ada"));
        applyCommand(new Command.OpenSession(first, "first", 10, 0, List.of("default")));
        submitChange("repair", GraphEdit.NONE, "app");
        Run run = fundBuild("repair");
        assertThat(dependencies.createRequest(run).forbidsJobRepair())
                .as("the only worker")
                .isFalse();

        applyCommand(new Command.OpenSession(other, "other", 10, 0, List.of("default")));
        assertThat(dependencies.createRequest(run).forbidsJobRepair())
                .as("no check")
                .isTrue();

        failCheck(first);
        assertThat(dependencies.createRequest(run).forbidsJobRepair())
                .as("a check on its own worker")
                .isTrue();

        failCheck(other);
        assertThat(new AddedDependencies(store).createRequest(run).forbidsJobRepair())
                .as("after a restart")
                .isFalse();

        failCheck(first);
        assertThat(dependencies.createRequest(run).forbidsJobRepair())
                .as("an earlier check elsewhere")
                .isFalse();
    }

    private void failCheck(SessionId session) {
        applyCommand(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.BASELINE, List.of("app"), ChangeId.MAINLINE, session, "test"));
        RunSpec run = getLastRun().getSpec();
        applyCommand(new Command.FinishBuild(run.id(), session, BuildReport.of(BuildResult.FAILED)));
        applyCommand(new AttributionCommand.DeclareMainlineFault(run.build(), /* isBreakage= */ false));
    }

    private void submitNewTarget() {
        List<String> names = List.of("new");
        Target target = new Target("new", names, List.of());
        submitChange("module", new GraphEdit(names, List.of(target), false, names, List.of("lib", "web")), "new");
    }

    private List<String> listAddedDependencies(Run run, BuildReport report) {
        return dependencies.correctReport(run, report).addedDependencies();
    }

    private static GraphEdit createEdge(String target, String dependency) {
        return new GraphEdit(List.of(target), List.of(new Target(target, List.of(), List.of(dependency))), false);
    }

    private void submitChange(String id, GraphEdit edit, String... targets) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "ada", "", List.of(targets), 1, null);
        AcceptedBranch branch = new AcceptedBranch(
                spec,
                new GitChange(id, COMMIT, List.of(COMMIT)),
                new AcceptedBranch.Analysis(List.of(), null, null, edit, null));
        applyCommand(new Command.SubmitChange(new Submission(spec, branch.toPayload(), "ada", id)));
    }

    private Run fundBuild(String id, String... omittedIds) {
        applyCommand(new Command.FundBuild(
                new ChangeId(id),
                BuildKind.SPECULATIVE,
                Stream.of(omittedIds).map(ChangeId::new).toList()));
        return getLastRun();
    }

    private Run fundCheck(String... targets) {
        applyCommand(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.BASELINE, List.of(targets), ChangeId.MAINLINE, SESSION));
        return getLastRun();
    }

    private Run getLastRun() {
        return store.getView()
                .getLedger()
                .getCluster()
                .findRun(new BuildId(store.getView().getLastBuildId()));
    }

    private List<String> listRequestedTargets(Run run) {
        return dependencies.createRequest(run).targets();
    }

    private List<String> correctTargets(Run run, String failedTarget) {
        return dependencies
                .correctReport(run, new BuildReport(BuildResult.FAILED, List.of(failedTarget), ""))
                .failedTargets();
    }

    private void applyCommand(Command command) {
        assertThat(store.applyEntry(
                                new CommandBatch(0, List.of(command)),
                                transition -> transition.events().forEach(dependencies::observeEvent))
                        .get(0)
                        .rejection())
                .isNull();
    }
}
