package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.attribution.AttributionCheck.Purpose;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.ledger.MergeFailure;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.Payload;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.Verdict;
import java.util.Arrays;
import java.util.List;

/** Drives a state machine with string ids. Each command takes one second, and must succeed unless stated otherwise. */
final class TestQueue {
    final ReplicaPair replicas;

    /** Creates a queue with a budget of 1,000 and one worker that has as many slots. */
    TestQueue() {
        this(1_000);
        openSession("worker", 1_000);
    }

    /** Creates a queue without workers. */
    TestQueue(int budget) {
        this(budget, RulesVersion.LATEST);
    }

    private TestQueue(int budget, int rulesVersion) {
        replicas = new ReplicaPair(rulesVersion);
        applyCommand(new Command.InitializeQueue(budget));
    }

    /** Like {@link #TestQueue()}, under {@code rulesVersion}. */
    static TestQueue createWithRules(int rulesVersion) {
        TestQueue queue = new TestQueue(1_000, rulesVersion);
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
        assertRejected(new Command.FailChange(new ChangeId(id), null), Rejection.Reason.INSUFFICIENT_EVIDENCE);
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

    List<QueueEvent> failChange(String id) {
        return applyCommand(new Command.FailChange(new ChangeId(id), null));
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

    /** Proposes the verdict of each change whose deferred failure is confirmed, as the leader does. */
    private void reviewFailures() {
        for (PendingChange change : List.copyOf(getView().getPendingChanges())) {
            if (getView().getRulesVersion() >= RulesVersion.V3
                    && change.isFailureDeferred()
                    && getView().getFailureConfirmation(change).isReviewDue()) {
                replicas.applyCommand(new AttributionCommand.ReviewFailure(change.getId()));
            }
        }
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

    BuildRequest createBuildRequest(BuildSpec build) {
        return replicas.machine.createBuildRequest(getLedger().findChargedBuild(build.id()));
    }

    Verdict findVerdict(String id) {
        FinalChange change = replicas.history.findChange(new ChangeId(id));
        return change == null ? null : change.outcome().verdict();
    }

    FailureReason findFailureReason(String id) {
        return findVerdict(id) instanceof Verdict.Failed failed ? failed.reason() : null;
    }
}
