package io.mergeq.codehost.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.LandingConfig;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PullRequestRouterTest {
    private static final ChangeId FIRST = new ChangeId("pr-1-1");
    private static final ChangeId SECOND = new ChangeId("pr-1-2");
    private static final PullRequest.BaseBranch RELEASE = new PullRequest.BaseBranch("release/1", "tip", true);
    private static final Verdict LANDED = new Verdict.Landed(new BuildId(1), 0, "landed");

    private final InMemoryCodeHost host = new InMemoryCodeHost();
    private final InMemoryQueue mainQueue = new InMemoryQueue();
    private final InMemoryQueue releaseQueue = new InMemoryQueue();
    private InMemoryQueues queues = new InMemoryQueues(host, mainQueue);
    private final InMemoryCodeHost.State pullRequest = addPullRequest(1);

    @BeforeEach
    void addReleaseQueue() {
        queues.addQueue(host.forBranch(RELEASE.name(), LandingConfig.DEFAULT), releaseQueue);
    }

    @Test
    void pullRequestLandsThroughTheQueueOfItsBase() {
        pullRequest.base = RELEASE;
        reconcilePullRequest(1);
        assertThat(mainQueue.entriesById).isEmpty();

        releaseQueue.resolveChange(FIRST, LANDED);
        reconcilePullRequest(1);
        assertThat(pullRequest.open).isFalse();
        assertThat(pullRequest.base).isEqualTo(RELEASE);
    }

    @Test
    void newBaseMovesThePullRequestToAnotherQueue() {
        reconcilePullRequest(1);
        pullRequest.base = RELEASE;
        reconcilePullRequest(1);

        assertThat(mainQueue.entriesById.get(FIRST).isWithdrawn()).isTrue();
        assertThat(releaseQueue.listPendingEntries()).map(QueueEntry::id).containsExactly(SECOND);
    }

    @Test
    void approvalAgainstAnotherQueuesBranchDoesNotCount() {
        pullRequest.reviews =
                List.of(new BranchRules.Review("ada", true, pullRequest.headCommit, "main", 5, Instant.EPOCH, true));
        pullRequest.base = RELEASE;

        assertThat(reconcilePullRequest(1)).isEqualTo(Reconciler.Outcome.WAITING);
        assertThat(releaseQueue.entriesById).isEmpty();
    }

    @Test
    void baseWithoutAQueueIsNamedInTheStatus() {
        pullRequest.base = new PullRequest.BaseBranch("stable", "other", true);
        reconcilePullRequest(1);

        assertThat(pullRequest.status.description())
                .startsWith("Not queued yet: the pull request targets stable, which has no queue");
    }

    @Test
    void childFollowsItsParentIntoTheQueueAndToItsBranch() {
        pullRequest.base = RELEASE;
        reconcilePullRequest(1);
        InMemoryCodeHost.State child = addChild(2);
        reconcilePullRequest(2);
        assertThat(releaseQueue.listPendingEntries()).hasSize(2);

        releaseQueue.resolveChange(FIRST, LANDED);
        reconcilePullRequest(1);
        assertThat(child.base).isEqualTo(RELEASE);
    }

    @Test
    void childOfABranchThatIsInTwoQueuesWaits() {
        addBackport();
        InMemoryCodeHost.State child = addChild(3);

        assertThat(Stream.of(1, 2, 3).map(this::reconcilePullRequest))
                .containsExactly(Reconciler.Outcome.QUEUED, Reconciler.Outcome.QUEUED, Reconciler.Outcome.WAITING);
        assertThat(child.status.description()).contains("several branches");
    }

    @Test
    void queuedChildKeepsItsQueueIfABackportOfItsParentLandsFirst() {
        InMemoryCodeHost.State child = addChild(3);
        addBackport();
        reconcilePullRequest(1);
        assertThat(reconcilePullRequest(3)).isEqualTo(Reconciler.Outcome.QUEUED);

        landPullRequest(2, releaseQueue);
        assertThat(child.base.name()).isEqualTo("branch-1");
        assertThat(reconcilePullRequest(3)).isEqualTo(Reconciler.Outcome.QUEUED);
        landPullRequest(1, mainQueue);

        assertThat(child.base.name()).isEqualTo("main");
        assertThat(mainQueue.listPendingEntries()).map(QueueEntry::id).containsExactly(new ChangeId("pr-3-1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitingChildFollowsNeitherOfTwoLandedParents(boolean failsOver) {
        addBackport();
        InMemoryCodeHost.State child = addChild(3);

        landPullRequest(2, releaseQueue);
        assertChildWaits(child);
        if (failsOver) {
            queues = new InMemoryQueues(host, mainQueue);
            addReleaseQueue();
        }
        landPullRequest(1, mainQueue);

        assertChildWaits(child);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childWaitsWhileItsParentHasAnUnlabelledPullRequestForAnotherQueue(boolean isStacked) {
        pullRequest.labelEvent = null;
        if (isStacked) {
            pullRequest.base = new PullRequest.BaseBranch("branch-4", addPullRequest(4).headCommit, false);
        }
        addBackport();
        InMemoryCodeHost.State child = addChild(3);
        reconcilePullRequest(2);
        assertChildWaits(child);

        pullRequest.open = false;

        assertThat(reconcilePullRequest(3)).isEqualTo(Reconciler.Outcome.QUEUED);
    }

    @Test
    void earlierUseOfTheParentsBranchNameInAnotherQueueIsIgnored() {
        addBackport().headCommit = InMemoryCodeHost.createCommitId();
        landPullRequest(2, releaseQueue);
        InMemoryCodeHost.State child = addChild(3);

        landPullRequest(1, mainQueue);

        assertThat(child.base.name()).isEqualTo("main");
    }

    @Test
    void openPullRequestReplacesTheStatusOfAnEarlierLandingOfItsHead() {
        landPullRequest(1, mainQueue);
        InMemoryCodeHost.State repetition = addPullRequest(2);
        repetition.headCommit = pullRequest.headCommit;
        repetition.status = pullRequest.status;
        repetition.unmetRequirement = "0 of 1 required approvals";

        reconcilePullRequest(2);

        assertThat(repetition.status.description()).isEqualTo("Not queued yet: 0 of 1 required approvals");
    }

    @Test
    void pullRequestWithoutAQueueKeepsTheLandingOfItsHeadVisible() {
        landPullRequest(1, mainQueue);
        InMemoryCodeHost.State backport = addBackport();
        backport.base = new PullRequest.BaseBranch("stable", "tip", true);
        backport.status = pullRequest.status;

        reconcilePullRequest(2);
        reconcilePullRequest(2);

        assertThat(backport.status.state()).isEqualTo(pullRequest.status.state());
        assertThat(backport.status.description())
                .isEqualTo(pullRequest.status.description() + "; pull request 2 has no queue");
    }

    @Test
    void pendingChangeOfAnotherQueueKeepsTheSharedStatus() {
        InMemoryCodeHost.State backport = addBackport();
        reconcilePullRequest(1);
        reconcilePullRequest(2);
        pullRequest.status = backport.status;

        landPullRequest(1, mainQueue);

        assertThat(pullRequest.open).isFalse();
        assertThat(pullRequest.status).isEqualTo(backport.status);
    }

    @Test
    void verdictNamesItsBranch() {
        InMemoryCodeHost.State backport = addBackport();
        landPullRequest(1, mainQueue);
        backport.status = pullRequest.status;
        reconcilePullRequest(2);

        releaseQueue.resolveChange(new ChangeId("pr-2-1"), new Verdict.Cancelled("ada"));
        reconcilePullRequest(2);

        assertThat(pullRequest.status.description()).isEqualTo("Landed as landed on main");
        assertThat(backport.status.description()).isEqualTo("Cancelled for release/1 by ada");
    }

    @Test
    void unprotectedBranchOfAQueueKeepsItsPullRequestsWhenItIsMerged() {
        pullRequest.headBranch = RELEASE.name();
        reconcilePullRequest(1);
        InMemoryCodeHost.State backport = addPullRequest(2);
        backport.base = new PullRequest.BaseBranch(RELEASE.name(), pullRequest.headCommit, false);
        reconcilePullRequest(2);

        mainQueue.resolveChange(FIRST, LANDED);
        reconcilePullRequest(1);

        assertThat(pullRequest.open).isFalse();
        assertThat(backport.base.name()).isEqualTo(RELEASE.name());
        assertThat(releaseQueue.listPendingEntries()).hasSize(1);
    }

    @Test
    void deletedBranchOfOneQueueDoesNotFailThePollOfTheRules() {
        pullRequest.base = RELEASE;
        reconcilePullRequest(1);
        long editCount = queues.router.countRuleEdits(List.of(1L));

        ((InMemoryCodeHost) queues.destinationsByBranch.get(RELEASE.name()).host()).lacksMainline = true;

        assertThat(queues.router.countRuleEdits(List.of(1L))).isEqualTo(editCount);
    }

    @Test
    void idOfAnotherRepositoryIsSkipped() {
        queues.foreignIds.add(FIRST);
        reconcilePullRequest(1);
        reconcilePullRequest(1);

        assertThat(mainQueue.entriesById).containsOnlyKeys(SECOND);
    }

    @Test
    void labelForLowPriorityReplacesTheAttemptUnlessItHasAChild() {
        reconcilePullRequest(1);
        pullRequest.hasLowPriorityLabel = true;
        reconcilePullRequest(1);
        assertThat(mainQueue.listPendingEntries())
                .singleElement()
                .matches(entry -> entry.origin().hasLowPriorityLabel());

        QueueEntry parent = mainQueue.entriesById.get(SECOND);
        ChangeId child = new ChangeId("pr-2-1");
        mainQueue.entriesById.put(
                child,
                new QueueEntry(
                        child,
                        InMemoryQueue.createChange(InMemoryCodeHost.createCommitId()),
                        List.of(),
                        SECOND,
                        parent.origin(),
                        null));
        pullRequest.hasLowPriorityLabel = false;
        reconcilePullRequest(1);
        assertThat(mainQueue.entriesById.get(SECOND).isPending()).isTrue();
    }

    private InMemoryCodeHost.State addPullRequest(long number) {
        return host.statesByNumber.computeIfAbsent(number, unused -> new InMemoryCodeHost.State());
    }

    /** Opens pull request 2 from the branch of pull request 1 to the release branch. */
    private InMemoryCodeHost.State addBackport() {
        InMemoryCodeHost.State backport = addPullRequest(2);
        backport.base = RELEASE;
        backport.headBranch = "branch-1";
        backport.headCommit = pullRequest.headCommit;
        return backport;
    }

    private void landPullRequest(long number, InMemoryQueue queue) {
        reconcilePullRequest(number);
        queue.resolveChange(QueueEntry.createId("", number, 1), LANDED);
        assertThat(reconcilePullRequest(number)).isEqualTo(Reconciler.Outcome.FINISHED);
    }

    private void assertChildWaits(InMemoryCodeHost.State child) {
        assertThat(reconcilePullRequest(3)).isEqualTo(Reconciler.Outcome.WAITING);
        assertThat(child.base.name()).isEqualTo("branch-1");
        assertThat(child.status.description()).contains("several branches");
    }

    private InMemoryCodeHost.State addChild(long number) {
        InMemoryCodeHost.State child = addPullRequest(number);
        child.base = new PullRequest.BaseBranch("branch-1", pullRequest.headCommit, false);
        return child;
    }

    private Reconciler.Outcome reconcilePullRequest(long number) {
        return queues.reconcilePullRequest(
                number, host.readPullRequests(List.of(number)).get(number));
    }
}
