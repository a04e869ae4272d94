package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.DirectPush;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.LandableUnit;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.planner.attribution.AttributingPlanner;
import io.mergeq.planner.cluster.ClusterPlanner;
import io.mergeq.planner.progress.PlannerListener;
import io.mergeq.planner.verdict.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The planner on a large Linux pool and a small macOS pool, in virtual time. Each change has a target of its own. */
class RequiredJobsPlanningTest {
    private static final long JOB_DURATION_MS = 60_000;

    private final InMemoryChangeHistory history = new InMemoryChangeHistory();
    private final QueueStateMachine machine = new QueueStateMachine(history);
    private final QueueView queue = machine.getView();
    private final TransitionConverter converter = new TransitionConverter();
    private final List<LogEntry> log = new ArrayList<>();
    private Planner planner = new AttributingPlanner(queue, Policy.DEFAULT.createPlanner(queue, List.of()));
    private Predicate<RunSpec> failingRuns = run -> false;
    private BuildResult failureResult = BuildResult.FAILED;
    private long nowMs;

    RequiredJobsPlanningTest() {
        applyCommand(new Command.InitializeQueue(12));
        applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "root", false, List.of(), false, List.of(), List.of()), 0));
        applyCommand(new MainlineCommand.RequireJobs(
                "root",
                List.of(
                        new RequiredJob("linux", "make", List.of("linux"), List.of("app*", "server*")),
                        new RequiredJob("lint", "lint", List.of("linux"), List.of("server*")),
                        new RequiredJob("macos", "make", List.of("macos"), List.of("app*", "ios*")))));
        IntStream.range(0, 4).forEach(index -> openSession("linux", index, 4));
    }

    @AfterEach
    void checkPromises() {
        assertThat(findViolation(log)).isNull();
    }

    @ParameterizedTest
    @EnumSource
    void busyOrAbsentPlatformDoesNotDelayOtherChanges(Policy policy) {
        planner = new AttributingPlanner(queue, policy.createPlanner(queue, List.of()));
        submitChanges("app", 40);
        submitChanges("server-a", 1);
        runUntilFinal("server-a0");

        openSession("macos", 0, 1);
        submitChanges("server-b", 1);
        runUntilFinal("server-b0");

        assertThat(queue.getFinalCount(FinalState.LANDED)).isBetween(2L, 5L);
    }

    @Test
    void platformThatStopsDuringAGroupBlocksOnlyItsOwnChanges() {
        applyCommand(new Command.InitializeGroupSize(32));
        applyCommand(new Control.SetBudget(4, "admin"));
        openSession("macos", 0, 2);
        for (int index = 0; index < 5; index++) {
            submitChanges("server" + index + "-", 5);
            submitChanges("ios" + index + "-", 1);
        }
        runUntil(() -> queue.getGroups().getGroups().stream()
                .anyMatch(group -> group.getKind() != BuildKind.PROBE
                        && group.getRuns().stream()
                                .anyMatch(run -> run.getSpec().job().equals("macos"))
                        && group.getMembers().stream().anyMatch(RequiredJobsPlanningTest::isServerChange)));

        applyCommand(new Command.CloseSession(new SessionId("macos-0"), Command.CloseSession.SHUTDOWN));

        runUntil(() -> LandableUnit.findUnits(queue, Integer.MAX_VALUE).stream()
                .flatMap(unit -> unit.changes().stream())
                .toList()
                .containsAll(queue.getPendingAndHeldChanges().stream()
                        .filter(RequiredJobsPlanningTest::isServerChange)
                        .toList()));
    }

    @Test
    void overdueChangeThatWaitsForABusyPlatformDelaysNoOtherPlatform() {
        planner = ClusterPlanner.createQueuePlanner(
                queue, outcomes -> Policy.DEFAULT.createPlanner(queue, outcomes), List::of, PlannerListener.STRICT);
        submitChanges("server-early", 1);
        runUntilFinal("server-early0");
        applyCommand(new Command.OpenSession(new SessionId("macos-0"), "macos-0", 1, 0, List.of("macos")));
        QueueName other = new QueueName("other");
        applyCommand(new Control.SetQueue(other, new QueueSettings("", "other", 1, Integer.MAX_VALUE, 1), "admin"));
        ChangeSpec spec = new ChangeSpec(new ChangeId("backport"), "author", "", List.of("ios"), 1, null);
        applyCommand(new Command.InQueue(
                other,
                new Command.SubmitChange(new Submission(spec, new Payload("test/1", "", List.of()), "author", ""))));
        applyCommand(new Command.InQueue(
                other,
                new AttributionCommand.FundCheck(
                        Purpose.PERIODIC, spec.targets(), spec.id(), new SessionId("macos-0"))));
        assertThat(machine.getCluster().findQueue(other).getLedger().countChargedSlots())
                .isOne();
        submitChanges("ios", 1);
        runUntil(() -> nowMs > 100 * JOB_DURATION_MS);

        submitChanges("server-late", 1);

        assertThat(runUntilFinal("server-late0")).isEqualTo(FinalState.LANDED);
    }

    @Test
    void changeThatLosesEveryRunOfAJobWithOneWorkerFails() {
        openSession("macos", 0, 1);
        failureResult = BuildResult.LOST;
        failingRuns = run -> run.head().value().equals("app0") && run.job().equals("macos");
        submitChanges("app", 1);

        assertThat(runUntilFinal("app0")).isEqualTo(FinalState.FAILED);
    }

    @Test
    void backlogOnOneWorkerStarvesNeitherAVerdictNorAChangeOfOnlyItsPlatform() {
        openSession("macos", 0, 1);
        failingRuns =
                run -> run.head().value().equals("app-defect0") && run.job().equals("macos");
        submitChanges("app-defect", 1);
        submitChanges("ios", 2);
        submitChanges("app", 40);

        assertThat(runUntilFinal("app-defect0")).isEqualTo(FinalState.FAILED);
        assertThat(runUntilFinal("ios1")).isEqualTo(FinalState.LANDED);
        assertThat(queue.getPendingChanges()).hasSizeGreaterThan(20);
    }

    @Test
    void workerThatFailsOneJobIsQuarantinedForThatJobUntilItPassesIt() {
        failingRuns = run -> run.getWorkerKey().equals("linux-1/lint");
        submitChanges("server", 60);
        IntStream.range(0, 60)
                .forEach(index -> assertThat(runUntilFinal("server" + index)).isEqualTo(FinalState.LANDED));
        assertThat(queue.getAttribution().getQuarantines()).containsOnlyKeys("linux-1/lint");
        assertThat(queue.getLedger().hasActiveWorker("linux", "linux-1"::equals))
                .isTrue();

        failingRuns = run -> false;
        runUntil(() -> queue.getAttribution().getQuarantines().isEmpty());
    }

    @Test
    void mainlineThatIsBrokenOnOnePlatformFailsNoChange() {
        openSession("macos", 0, 2);
        failingRuns = run -> run.job().equals("macos");
        submitChanges("app", 3);
        runUntil(() -> queue.getMainline().getHeldChanges().size() == 3);

        failingRuns = run -> false;
        runUntil(() -> queue.getFinalCount(FinalState.LANDED) == 3);
    }

    @Test
    void outageOfOneJobIsFoundAmongPassingBuildsWithoutThatJob() {
        applyCommand(new Control.SetBudget(400, "admin"));
        IntStream.range(4, 12).forEach(index -> openSession("linux", index, 40));
        IntStream.range(0, 8).forEach(index -> openSession("macos", index, 10));
        failingRuns = run -> run.job().equals("macos") && run.startedAtMs() == 0;
        for (int index = 0; index < 14; index++) {
            submitChanges("ios" + index + "-", 1);
            submitChanges("server" + index + "-", 8);
        }
        queue.getPendingChanges()
                .forEach(change ->
                        applyCommand(new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, List.of())));
        nowMs = 1_000;
        submitChanges("ios-later", 1);

        runUntil(() -> nowMs > JOB_DURATION_MS + 1_000);

        assertThat(queue.getPendingChanges())
                .anyMatch(change -> BuildFailure.countDiscardedFailures(change) > 0)
                .allMatch(change -> Failures.listFailures(change).isEmpty());
    }

    @Test
    void checkerFindsAMissingJobAndARunBeyondTheBudget() {
        submitChanges("server", 20);
        runUntilFinal("server19");

        List<LogEntry> withoutPass = log.stream()
                .map(entry -> entry.event() instanceof LogEvent.JobFinished job
                                && job.job().equals("lint")
                        ? new LogEntry(
                                entry.timeS(),
                                new LogEvent.JobFinished(job.run(), job.job(), job.build(), job.head(), "lost", null))
                        : entry)
                .toList();
        assertThat(findViolation(withoutPass).toString()).contains("has not passed the required job lint");
        List<LogEntry> withSmallerBudget = new ArrayList<>(log);
        withSmallerBudget.set(0, new LogEntry(0, new LogEvent.QueueInitialized(11)));
        assertThat(findViolation(withSmallerBudget).toString()).containsPattern("run b\\d+ exceeds the budget");
    }

    @Test
    void jobWithoutAWorkerDelaysNoCheckOfOtherTargets() {
        submitChanges("server", 1);
        applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate("root", "rewritten", true, List.of("ios", "server0"), false, List.of(), List.of()),
                queue.getNextSequence()));

        assertThat(runUntilFinal("server0")).isEqualTo(FinalState.LANDED);
        assertThat(queue.getAttribution().getDirectPushes())
                .flatExtracting(DirectPush::targets)
                .containsExactly("ios");
    }

    @Test
    void pushesToAnotherTargetPostponeNoBreakage() {
        failingRuns = run -> true;
        pushDirectly("server0");
        runUntil(() -> queue.getAttribution().getMainlineFault() != null);
        for (int index = 0; index < 20 && queue.getMainline().getBreakage() == null; index++) {
            long pushAtMs = nowMs + JOB_DURATION_MS / 2;
            runUntil(() -> nowMs >= pushAtMs);
            pushDirectly("ios");
        }

        assertThat(queue.getMainline().getBreakage()).isNotNull();
    }

    private static boolean isServerChange(PendingChange change) {
        return change.getId().value().startsWith("server");
    }

    private void pushDirectly(String target) {
        applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(
                        queue.getMainline().getCommit(),
                        "push-" + nowMs,
                        false,
                        List.of(target),
                        false,
                        List.of(),
                        List.of()),
                queue.getNextSequence()));
    }

    private static Violation findViolation(List<LogEntry> entries) {
        HistoryChecker checker = HistoryChecker.forCluster(0);
        entries.forEach(checker::checkEntry);
        return checker.getReport().violation();
    }

    private FinalState runUntilFinal(String id) {
        runUntil(() -> history.findChange(new ChangeId(id)) != null);
        return history.findChange(new ChangeId(id)).outcome().verdict().state();
    }

    private void runUntil(Supplier<Boolean> condition) {
        for (; !condition.get(); nowMs += 1_000) {
            assertThat(nowMs).isLessThan(200 * JOB_DURATION_MS);
            List.copyOf(queue.getLedger().getRuns()).forEach(this::reportDueResult);
            VerdictRules.findLandableChanges(queue, 1).forEach(change -> landChange(change.getId()));
            for (int round = 0; round < 4; round++) {
                planner.planRound(nowMs).forEach(this::applyCommand);
            }
        }
    }

    private void reportDueResult(Run run) {
        RunSpec spec = run.getSpec();
        boolean isCancelling = run.getRecord().state() == BuildState.CANCELLING;
        if (isCancelling || nowMs >= spec.startedAtMs() + JOB_DURATION_MS) {
            BuildResult result = failingRuns.test(spec) ? failureResult : BuildResult.PASSED;
            applyCommand(new Command.FinishBuild(
                    spec.id(), spec.session(), BuildReport.of(isCancelling ? BuildResult.CANCELLED : result)));
        }
    }

    private void landChange(ChangeId id) {
        applyCommand(new MainlineCommand.BeginLanding(new LandingIntent(
                id.value(),
                queue.getMainline().getCommit(),
                "",
                0,
                List.of(new LandingIntent.Member(id, id.value())))));
        applyCommand(new MainlineCommand.CompleteLanding(id.value()));
    }

    private void openSession(String label, int index, int slotCount) {
        String name = label + "-" + index;
        applyCommand(new Command.OpenSession(new SessionId(name), name, slotCount, 0, List.of(label)));
    }

    private void submitChanges(String prefix, int count) {
        for (int index = 0; index < count; index++) {
            ChangeSpec spec =
                    new ChangeSpec(new ChangeId(prefix + index), "author", "", List.of(prefix + index), 1, null);
            applyCommand(
                    new Command.SubmitChange(new Submission(spec, new Payload("test/1", "", List.of()), "author", "")));
        }
    }

    private void applyCommand(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        log.addAll(converter.convertTransition(transition));
        planner.observeTransition(transition.selectQueue(QueueName.DEFAULT));
    }
}
