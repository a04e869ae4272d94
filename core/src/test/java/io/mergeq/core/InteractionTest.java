package io.mergeq.core;

import static io.mergeq.core.TestQueue.createIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.FailureDecision;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.Run;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Sequences in which two features meet. {@link CheckedQueue} also checks each landing and a restored replica. */
class InteractionTest {
    private static final BuildReport PASS = BuildReport.of(BuildResult.PASSED);
    private static final BuildReport FAILURE = BuildReport.of(BuildResult.FAILED);

    private CheckedQueue queue = createQueue(RulesVersion.LATEST);

    @Test
    void shortenedReturnDoesNotShareItsIndexWithALaterChange() {
        submitChange("held", null, "t0");
        pushDirectly(/* isRewritten= */ true, "t0");

        applyCommand(new AttributionCommand.ShortenReturns());
        submitChange("later", null, "t0");

        assertThat(getChange("held").getPosition().precedes(getChange("later").getPosition()))
                .isTrue();
    }

    @Test
    void upgradeLetsAContainedChangeLandAheadOfAnyContainer() {
        queue = createQueue(RulesVersion.V4);
        submitChange("container", null, "t0");
        submitContainedChange("contained", "container");
        applyCommand(new Control.SetChangeUrgent(new ChangeId("contained"), true, "admin"));

        applyCommand(new Command.RaiseRulesVersion(RulesVersion.V5));
        applyCommand(new AttributionCommand.RetryHeldChange(new ChangeId("contained")));

        assertThat(queue.view.getPendingChanges()).map(String::valueOf).containsExactly("contained", "container");
    }

    @Test
    void containedChangeThatIsRetriedBeforeItsConfirmationStillAwaitsItsContainer() {
        submitChange("container", null, "t0");
        submitContainedChange("contained", "container");
        applyCommand(new Control.RequireConfirmation("admin"));

        applyCommand(new AttributionCommand.RetryHeldChange(new ChangeId("contained")));
        applyCommand(new Command.CancelChange(new ChangeId("container"), "admin", true));
        assertThat(getChange("contained").getHoldReason()).isEqualTo(HoldReason.UNCONFIRMED);
        applyCommand(new Control.ConfirmChanges(createIds("contained"), "admin"));

        assertThat(getChange("contained").getHoldReason()).isNull();
    }

    @Test
    void containedChangeFailsWithTheLandingOfALaterContainerWhateverHoldsIt() {
        submitChange("container", null, "t0");
        submitContainedChange("contained", "container");
        submitBranch("successor", new ChangeId("container"), List.of(), createIds("contained"));
        applyCommand(new MainlineCommand.SetMissingCommits(createIds("contained")));
        assertThat(getChange("contained").getHoldReason()).isEqualTo(HoldReason.COMMIT_MISSING);

        pushDirectly(/* isRewritten= */ false, "t0", "successor");

        assertThat(queue.view.findVerdict(new ChangeId("contained"))).isInstanceOf(Verdict.Failed.class);
    }

    @Test
    void stackChildFailsWithItsParentAlthoughTheSameTransitionHoldsIt() {
        submitChange("container", null, "t0");
        submitContainedChange("parent", "container");
        submitChange("child", "parent", "t0");

        pushDirectly(/* isRewritten= */ true, "t0", "container");

        assertThat(queue.view.findVerdict(new ChangeId("child")))
                .isInstanceOfSatisfying(
                        Verdict.Failed.class,
                        failed -> assertThat(failed.reason()).isEqualTo(FailureReason.PARENT_NOT_LANDED));
    }

    /** An open bug until the upgrade: see journal/feature-interactions.md. */
    @Test
    void stackChildFailsWithItsParentUnderRulesVersion4() {
        queue = createQueue(RulesVersion.V4);

        assertThatThrownBy(this::stackChildFailsWithItsParentAlthoughTheSameTransitionHoldsIt)
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void requeuedChangeThatLandsBehindItsFormerDependentNamesTheBuildOfThatTree() {
        submitChange("requeued", null, "t0");
        submitChange("dependent", null, "t0");
        finishRuns(fundPath("requeued"), PASS);
        applyCommand(new MainlineCommand.RequeueChange(new ChangeId("requeued"), getCommit()));
        finishRuns(fundPath("dependent"), PASS);
        BuildId build = fundPath("requeued");
        finishRuns(build, PASS);

        beginLanding(null, "dependent", "requeued");
        applyCommand(new MainlineCommand.CompleteLanding("intent"));

        assertThat(queue.view.findVerdict(new ChangeId("requeued")))
                .isEqualTo(new Verdict.Landed(build, 1, "requeued"));
    }

    @Test
    void rebaseOfAChangeAheadOfARequeuedMemberKeepsThePassOfThatMember() {
        submitChange("requeued", null, "t0");
        submitChange("container", null, "t0");
        BuildId build = fundPath("requeued");
        finishRuns(build, PASS);
        applyCommand(new MainlineCommand.RequeueChange(new ChangeId("requeued"), getCommit()));
        fundPath("requeued");
        beginLanding(null, "requeued");

        applyCommand(new MainlineCommand.RebaseChange(
                new ChangeId("container"), "intent", new Payload("test/1", "rebased", List.of())));
        applyCommand(new MainlineCommand.CompleteLanding("intent"));

        assertThat(queue.view.findVerdict(new ChangeId("requeued")))
                .isEqualTo(new Verdict.Landed(build, 0, "requeued"));
    }

    @Test
    void stackChildWhoseHoldHasEndedIsReleasedWithItsSuspectedParent() {
        submitChange("dependency", null, "t0");
        submitChange("parent", null, "t0");
        submitChange("child", "parent", "t1");
        pushDirectly(/* isRewritten= */ true, "t1");
        applyCommand(new Command.HoldSuspect(new ChangeId("parent")));
        BuildId check = fundBuild(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.DIRECT_PUSH, List.of("t1"), new ChangeId("child"), new SessionId("worker")));
        finishRuns(check, PASS);
        applyCommand(new AttributionCommand.VerifyMainline(check));

        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "admin", true));

        assertThat(queue.view.getPendingChanges()).map(String::valueOf).containsExactly("parent", "child");
    }

    @Test
    void groupRunsTheJobsOfEveryMember() {
        requireJobs(createJob("first", "t0"), createJob("second", "t1"));
        submitChange("a", null, "t0");
        submitChange("withoutJob", null, "t2");

        BuildId group = fundGroup(BuildKind.SPECULATIVE, "a", "withoutJob");

        assertThat(queue.view.getGroups().findGroup(group).getRecord().jobs())
                .map(JobStatus::name)
                .containsExactly("first", "second");
    }

    @Test
    void removalOfAWaitingJobCancelsTheProbeOfAHeldChange() {
        requireJobs(createJob("first", "t0"), createJob("second", "t0"));
        submitChange("dependency", null, "t0");
        submitChange("suspect", null, "t0");
        applyCommand(new Command.HoldSuspect(new ChangeId("suspect")));
        applyCommand(new Control.SetBudget(1, "admin"));
        BuildId probe = fundGroup(BuildKind.PROBE, "suspect");

        requireJobs(createJob("first", "t0"));
        applyCommand(new Control.SetBudget(2, "admin"));

        assertThat(queue.view.getGroups().findGroup(probe).getRecord().state()).isEqualTo(BuildState.CANCELLING);
    }

    @Test
    void leaderCannotFailAMemberOfAGroupThatIsBeingPushed() {
        submitChange("a", null, "t0");
        submitChange("b", null, "t1");
        BuildId failure = fundPath("a");
        finishRuns(failure, FAILURE);
        BuildId group = fundGroup(BuildKind.SPECULATIVE, "a", "b");
        finishRuns(group, PASS);
        applyCommand(new Command.FailChange(new ChangeId("a"), null));
        beginLanding(group, "a", "b");

        Transition transition = queue.applyCommand(new AttributionCommand.DecideFailure(
                new ChangeId("a"), new FailureDecision.Confirm(failure, List.of(), List.of(), null)));

        assertThat(transition.rejection().reason()).isEqualTo(Rejection.Reason.CHANGE_LANDING);
    }

    @Test
    void mergeFailureOfAMemberOfAGroupThatIsBeingPushedWaitsForTheEndOfTheIntent() {
        submitChange("a", null, "t0");
        submitChange("b", null, "t1");
        BuildId single = fundPath("a");
        BuildId group = fundGroup(BuildKind.SPECULATIVE, "a", "b");
        finishRuns(group, PASS);
        beginLanding(group, "a", "b");

        MergeFailure conflict = new MergeFailure(new ChangeId("a"), FailureReason.MERGE_CONFLICT);
        finishRuns(single, new BuildReport(BuildResult.FAILED, List.of(), "", conflict));
        assertThat(queue.view.findVerdict(new ChangeId("a"))).isNull();
        applyCommand(new MainlineCommand.AbandonLanding("intent", "refused"));

        assertThat(queue.view.findVerdict(new ChangeId("a"))).isInstanceOf(Verdict.Failed.class);
    }

    private static CheckedQueue createQueue(int rulesVersion) {
        CheckedQueue queue = new CheckedQueue(rulesVersion);
        queue.applyCommand(new Command.InitializeQueue(6));
        queue.applyCommand(RandomOperations.createSession("worker"));
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "first", false, List.of(), false, List.of(), List.of()), 0));
        if (rulesVersion >= RulesVersion.V5) {
            queue.applyCommand(new Control.SetQueue(QueueName.DEFAULT, new QueueSettings("", "", 1, 100, 4), "admin"));
        }
        return queue;
    }

    private static RequiredJob createJob(String name, String target) {
        return new RequiredJob(name, "true", List.of(), List.of(target));
    }

    private void requireJobs(RequiredJob... jobs) {
        applyCommand(new MainlineCommand.RequireJobs(getCommit(), List.of(jobs)));
    }

    private void submitChange(String id, String parent, String target) {
        applyCommand(TestQueue.createSubmission(id, parent, target));
    }

    private void submitContainedChange(String id, String container) {
        submitBranch(id, null, createIds(container), List.of());
    }

    private void submitBranch(
            String id, ChangeId supersededId, List<ChangeId> containers, List<ChangeId> containedChanges) {
        applyCommand(new Command.SubmitBranch(new BranchSubmission(
                ((Command.SubmitChange) TestQueue.createSubmission(id, null, "t0")).submission(),
                queue.view.getNextSequence(),
                getCommit(),
                Long.MAX_VALUE,
                supersededId,
                false,
                null,
                List.of(),
                containers,
                containedChanges,
                List.of())));
    }

    private void pushDirectly(boolean isRewritten, String target, String... landedIds) {
        MainlineUpdate update = new MainlineUpdate(
                getCommit(), "pushed", isRewritten, List.of(target), false, createMembers(null, landedIds), List.of());
        applyCommand(new MainlineCommand.UpdateMainline(update, queue.view.getNextSequence(), true));
    }

    private void beginLanding(BuildId group, String... ids) {
        applyCommand(new MainlineCommand.BeginLanding(
                new LandingIntent("intent", getCommit(), "", 0, createMembers(group, ids))));
    }

    private static List<LandingIntent.Member> createMembers(BuildId group, String... ids) {
        return Stream.of(ids)
                .map(id -> new LandingIntent.Member(new ChangeId(id), id, group))
                .toList();
    }

    private BuildId fundPath(String head) {
        return fundBuild(TestQueue.createFunding(head, BuildKind.SPECULATIVE));
    }

    private BuildId fundGroup(BuildKind kind, String... members) {
        return fundBuild(new Command.FundGroup(createIds(members), kind, List.of(), List.of()));
    }

    private BuildId fundBuild(Command funding) {
        return ((QueueEvent.BuildFunded) applyCommand(funding).get(0)).build().id();
    }

    private void finishRuns(BuildId build, BuildReport report) {
        for (Run run :
                List.copyOf(queue.view.getLedger().findChargedBuild(build).getRuns())) {
            applyCommand(RandomOperations.createReport(run.getSpec(), report));
        }
    }

    private List<QueueEvent> applyCommand(Command command) {
        Transition transition = queue.applyCommand(command);
        assertThat(transition.rejection()).isNull();
        return transition.events();
    }

    private PendingChange getChange(String id) {
        return queue.view.findUndecidedChange(new ChangeId(id));
    }

    private String getCommit() {
        return queue.view.getMainline().getCommit();
    }
}
