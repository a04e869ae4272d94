package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.attribution.FailureAttribution;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A state machine with one large worker, driven by a planner. Tests decide the results of changes' builds. */
public final class PlannedQueue {
    private static final SessionId SESSION = new SessionId("session");

    private final InMemoryChangeHistory history = new InMemoryChangeHistory();
    private final List<Transition> transitions = new ArrayList<>();
    private final QueueStateMachine machine = new QueueStateMachine(history);
    private final BiFunction<QueueView, List<ChangeOutcome>, Planner> plannerFactory;
    private final FailureAttribution attribution = new FailureAttribution(getView());
    private Planner planner;
    private long nowMs;

    public PlannedQueue(Policy policy, int budget) {
        this(policy::createPlanner, budget);
    }

    public PlannedQueue(BiFunction<QueueView, List<ChangeOutcome>, Planner> plannerFactory, int budget) {
        this.plannerFactory = plannerFactory;
        replacePlanner();
        applyCommand(new Command.InitializeQueue(budget));
        applyCommand(new Command.OpenSession(SESSION, "worker", budget));
    }

    /** Rebuilds the planner from replicated state, as a restarted coordinator does. */
    public void replacePlanner() {
        planner = plannerFactory.apply(
                getView(),
                history.getChanges().stream().map(FinalChange::outcome).toList());
    }

    public QueueView getView() {
        return machine.getView();
    }

    public Planner getPlanner() {
        return planner;
    }

    public PendingChange getChange(String id) {
        return getView().findPendingChange(new ChangeId(id));
    }

    public Verdict findVerdict(String id) {
        FinalChange change = history.findChange(new ChangeId(id));
        return change == null ? null : change.outcome().verdict();
    }

    /** Returns the latest transition in which a change became final. */
    public Transition getLastVerdictTransition() {
        return transitions.stream()
                .filter(transition ->
                        transition.events().stream().anyMatch(QueueEvent.ChangeResolved.class::isInstance))
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    public void advanceTime(long durationMs) {
        nowMs += durationMs;
    }

    public Transition applyCommand(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        assertThat(transition.rejection()).as("rejection of %s", command).isNull();
        transitions.add(transition);
        planner.observeTransition(transition);
        attribution.observeTransition(transition);
        attribution.planRound(nowMs).stream().findFirst().ifPresent(this::applyCommand);
        getChargedBuilds(BuildState.RUNNING).stream()
                .filter(build -> build.getKind() == BuildKind.MAINLINE_CHECK)
                .findFirst()
                .ifPresent(check -> finishBuild(check, BuildResult.PASSED));
        return transition;
    }

    public void submitChange(String id, String... targets) {
        submitStackedChange(id, null, targets);
    }

    public void submitStackedChange(String id, String parent, String... targets) {
        ChangeSpec spec = new ChangeSpec(
                new ChangeId(id), "author", "", List.of(targets), 10, parent == null ? null : new ChangeId(parent));
        applyCommand(
                new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "submitter", id)));
    }

    /** Adds unrelated changes. On an idle queue, a change needs several passes, and an intermittent defect has a higher prior. */
    public void makeBusy() {
        IntStream.range(0, 15).forEach(index -> submitChange("other" + index, "other" + index));
    }

    /** Plans one round, applies it, and returns its transitions. */
    public List<Transition> runRound() {
        return planner.planRound(nowMs).stream().map(this::applyCommand).toList();
    }

    public void runRoundsUntilIdle() {
        for (int round = 0; !runRound().isEmpty(); round++) {
            assertThat(round).as("rounds without a new event").isLessThan(1000);
        }
    }

    public Build fundBuild(String head, BuildKind kind, String... excluded) {
        return fundBuild(new Command.FundBuild(
                new ChangeId(head), kind, Stream.of(excluded).map(ChangeId::new).toList()));
    }

    public Build fundProbe(String head, String included) {
        return fundBuild(Command.FundBuild.createProbe(new ChangeId(head), List.of(new ChangeId(included))));
    }

    public void failBuildWithHint(Build build, String failedTarget, String hintedChange) {
        applyCommand(new Command.FinishBuild(
                build.getId(),
                SESSION,
                new BuildReport(
                        BuildResult.FAILED, List.of(failedTarget), "", null, List.of(new ChangeId(hintedChange)))));
    }

    private Build fundBuild(Command.FundBuild command) {
        Transition transition = applyCommand(command);
        BuildId id =
                ((QueueEvent.BuildFunded) transition.events().get(0)).build().id();
        return getView().getLedger().findChargedBuild(id);
    }

    public void finishBuild(Build build, BuildResult result, String... failedTargets) {
        applyCommand(
                new Command.FinishBuild(build.getId(), SESSION, new BuildReport(result, List.of(failedTargets), "")));
    }

    /** Reports that {@code tests}, each of the form {@code TARGET#NAME}, have failed in the running {@code build}. */
    public void reportFailures(Build build, String... tests) {
        applyCommand(new Command.ReportFailures(build.getId(), SESSION, parseTests(tests)));
    }

    /** Fails {@code build} with {@code tests}, each of the form {@code TARGET#NAME}. All of its other tests pass. */
    public void failTests(Build build, String... tests) {
        List<FailedTest> failedTests = parseTests(tests);
        List<String> failedTargets =
                failedTests.stream().map(FailedTest::target).distinct().toList();
        applyCommand(new Command.FinishBuild(
                build.getId(),
                SESSION,
                new BuildReport(BuildResult.FAILED, failedTargets, "")
                        .withTestResults(new TestResults(failedTests, build.getTargets(), false, true))));
    }

    private static List<FailedTest> parseTests(String... tests) {
        return Stream.of(tests)
                .map(test -> new FailedTest(test.substring(0, test.indexOf('#')), test, ""))
                .toList();
    }

    /** Passes the builds that the planner funds for {@code id}, which has no dependency, until it leaves the graph. */
    public void passPlannedBuilds(String id) {
        finishPlannedBuilds(id, build -> finishBuild(build, BuildResult.PASSED));
    }

    public void finishPlannedBuilds(String id, Consumer<Build> finisher) {
        for (runRoundsUntilIdle(); getChange(id) != null; runRoundsUntilIdle()) {
            // A hold invalidates the builds of a change, but keeps their records.
            assertThat(getChange(id).getBuildRecords())
                    .hasSizeLessThan(30)
                    .filteredOn(record -> record.cancelReason() != CancelReason.INVALIDATED)
                    .hasSizeLessThan(20);
            finisher.accept(getChange(id).getRunningBuilds().get(0));
        }
    }

    public List<Build> getChargedBuilds(BuildState state) {
        return getView().getLedger().getChargedBuilds().stream()
                .filter(build -> build.getRecord().state() == state)
                .toList();
    }
}
