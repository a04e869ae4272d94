package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Drives a state machine with string ids. Each command takes one second, and must succeed unless stated otherwise. */
public final class TestQueue {
    // The limits of rules version 4, and of the leader.
    static final int MAX_MATCHING_FAILURES = 8;
    static final int MAX_LOST_BUILDS = 8;

    private static final int MAX_REVIEW_ROUNDS = 20;

    final ReplicaPair replicas;

    /** Creates a queue with a budget of 1,000 and one worker that has as many slots. */
    TestQueue() {
        this(1_000);
        openSession("worker", 1_000);
    }

    /** Creates a queue without workers. */
    TestQueue(int budget) {
        this(budget, RulesVersion.LATEST, TestLeader::createDefault);
    }

    public TestQueue(int budget, int rulesVersion, Function<QueueView, TestLeader> leaderFactory) {
        replicas = new ReplicaPair(rulesVersion, leaderFactory);
        applyCommand(new Command.InitializeQueue(budget));
    }

    /** Like {@link #TestQueue()}, under {@code rulesVersion}. */
    static TestQueue createWithRules(int rulesVersion) {
        return createWithLeader(rulesVersion, TestLeader::createDefault);
    }

    /** Like {@link #createWithRules}, with the leader that {@code leaderFactory} creates. */
    public static TestQueue createWithLeader(int rulesVersion, Function<QueueView, TestLeader> leaderFactory) {
        TestQueue queue = new TestQueue(1_000, rulesVersion, leaderFactory);
        queue.openSession("worker", 1_000);
        return queue;
    }

    static Command createSubmission(String id, String parent, String... targets) {
        ChangeSpec spec = new ChangeSpec(
                new ChangeId(id), "author", "title", List.of(targets), 1, parent == null ? null : new ChangeId(parent));
        return new Command.SubmitChange(
                new Submission(spec, new Payload("test/1", id, createIds("a")), "submitter", spec.toString()));
    }

    static Command createFunding(String head, BuildKind kind, String... assumesNotLanded) {
        return new Command.FundBuild(new ChangeId(head), kind, createIds(assumesNotLanded));
    }

    static List<ChangeId> createIds(String... ids) {
        return Arrays.stream(ids).map(ChangeId::new).toList();
    }

    List<QueueEvent> applyCommand(Command command) {
        Transition transition = replicas.applyCommand(command);
        assertThat(transition.rejection()).isNull();
        reviewFailures();
        return transition.events();
    }

    void assertRejected(Command command, Rejection.Reason expectedReason) {
        assertThat(replicas.applyCommand(0, command).rejection())
                .isNotNull()
                .extracting(Rejection::reason)
                .isEqualTo(expectedReason);
    }

    void assertCannotFail(String id) {
        Rejection rejection = replicas.applyCommand(0, new Command.FailChange(new ChangeId(id), null))
                .rejection();
        // From rules version 5 on, the proposal may be accepted, and the leader weighs the evidence.
        if (rejection != null || getView().getRulesVersion() < RulesVersion.V5) {
            assertThat(rejection)
                    .isNotNull()
                    .extracting(Rejection::reason)
                    .isEqualTo(Rejection.Reason.INSUFFICIENT_EVIDENCE);
        }
        reviewFailures();
        assertThat(getView().findPendingChange(new ChangeId(id))).isNotNull();
    }

    SessionId openSession(String workerName, int slotCount) {
        SessionId session = new SessionId(workerName + "@" + getView().getTimeMs());
        applyCommand(new Command.OpenSession(session, workerName, slotCount));
        return session;
    }

    List<QueueEvent> submitChange(String id, String... targets) {
        return applyCommand(createSubmission(id, null, targets));
    }

    void submitStackedChange(String id, String parent, String... targets) {
        applyCommand(createSubmission(id, parent, targets));
    }

    List<QueueEvent> cancelChange(String id) {
        return applyCommand(new Command.CancelChange(new ChangeId(id), "submitter", false));
    }

    /** Returns the events of the last transition that follows from the proposal. */
    List<QueueEvent> failChange(String id) {
        applyCommand(new Command.FailChange(new ChangeId(id), null));
        return replicas.lastTransition.events();
    }

    void landChange(String id) {
        finishBuild(fundPath(id), BuildResult.PASSED);
        assertThat(findVerdict(id)).isInstanceOf(Verdict.Landed.class);
    }

    BuildSpec fundPath(String head, String... assumesNotLanded) {
        return fundBuild(head, BuildKind.SPECULATIVE, assumesNotLanded);
    }

    BuildSpec fundBuild(String head, BuildKind kind, String... assumesNotLanded) {
        return ((QueueEvent.BuildFunded) applyCommand(createFunding(head, kind, assumesNotLanded))
                        .get(0))
                .build();
    }

    List<QueueEvent> finishBuild(BuildSpec build, BuildResult result, String... failedTargets) {
        return applyCommand(new Command.FinishBuild(
                build.id(), build.session(), new BuildReport(result, List.of(failedTargets), "")));
    }

    List<QueueEvent> finishBuild(RunSpec run, BuildResult result) {
        return applyCommand(new Command.FinishBuild(run.id(), run.session(), BuildReport.of(result)));
    }

    void failMerge(BuildSpec build, String conflictingId) {
        MergeFailure failure = new MergeFailure(new ChangeId(conflictingId), FailureReason.MERGE_CONFLICT);
        applyCommand(new Command.FinishBuild(
                build.id(), build.session(), new BuildReport(BuildResult.FAILED, List.of(), "", failure)));
    }

    /** Runs {@code count} failing builds of {@code head} with all its dependencies, on a mainline that passes. */
    void runFailingBuilds(String head, int count, String... failedTargets) {
        for (int index = 0; index < count; index++) {
            finishBuild(fundPath(head), BuildResult.FAILED, failedTargets);
            passMainlineChecks();
        }
    }

    private void reviewFailures() {
        for (int round = 0; round < MAX_REVIEW_ROUNDS; round++) {
            List<Command> commands = replicas.leader.planRound();
            if (commands.isEmpty()) {
                return;
            }
            commands.forEach(replicas::applyCommand);
        }
        throw new AssertionError("the leader still proposes " + replicas.leader.planRound());
    }

    /** Funds a check of {@code targets} on the worker with the most free slots. */
    BuildSpec fundCheck(String trigger, String... targets) {
        SessionId session = getLedger()
                .findPreferredSession(null, List.of(), unused -> true)
                .id();
        Command command = new AttributionCommand.FundCheck(
                Purpose.BASELINE, List.of(targets), new ChangeId(trigger), session, null);
        return ((QueueEvent.BuildFunded) applyCommand(command).get(0)).build();
    }

    /** Passes a check of every target, and the checks that rules version 2 has funded. */
    void passMainlineChecks() {
        if (getView().getRulesVersion() >= RulesVersion.V3) {
            getView().getPendingChanges().stream()
                    .findFirst()
                    .ifPresent(change -> fundCheck(change.toString(), ChangeSpec.ALL_TARGETS));
        }
        getLedger().getChargedBuilds().stream()
                .filter(build -> build.getKind() == BuildKind.MAINLINE_CHECK)
                .toList()
                .forEach(check -> finishBuild(check.getSpec(), BuildResult.PASSED));
    }

    void advanceTime(long durationMs) {
        replicas.applyCommand(getView().getTimeMs() + durationMs, new Command.AdvanceTime());
    }

    QueueView getView() {
        return replicas.machine.getView();
    }

    SlotLedger getLedger() {
        return getView().getLedger();
    }

    List<String> getDependencies(String id) {
        return getView().findPendingChange(new ChangeId(id)).getDependencies().stream()
                .map(PendingChange::toString)
                .toList();
    }

    CancelReason findCancelReason(BuildSpec build) {
        return getLedger().findChargedBuild(build.id()).getRecord().cancelReason();
    }

    CancelReason findCancelReason(RunSpec run) {
        return getLedger().getCluster().findRun(run.id()).getRecord().cancelReason();
    }

    BuildRequest createBuildRequest(BuildSpec build) {
        return createBuildRequest(build.findCommandRun());
    }

    BuildRequest createBuildRequest(RunSpec run) {
        return replicas.machine.createBuildRequest(getLedger().getCluster().findRun(run.id()));
    }

    Verdict findVerdict(String id) {
        FinalChange change = replicas.history.findChange(new ChangeId(id));
        return change == null ? null : change.outcome().verdict();
    }

    FailureReason findFailureReason(String id) {
        return findVerdict(id) instanceof Verdict.Failed failed ? failed.reason() : null;
    }
}
