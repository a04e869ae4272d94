package io.mergeq.codehost.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.PendingStatuses;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.Token;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.CommitFiles;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReconcilerTest {
    private static final ChangeId FIRST = new ChangeId("pr-1-1");
    private static final ChangeId CHILD = new ChangeId("pr-2-1");
    private static final Verdict LANDED = new Verdict.Landed(new BuildId(1), 0, "landed");
    static final CodeHostConfig CONFIG = new CodeHostConfig(
            CodeHostConfig.Type.GITEA,
            URI.create("https://host.invalid"),
            "owner/name",
            "mergeq",
            URI.create("https://queue.invalid"),
            Token.generate(),
            Duration.ofHours(1),
            new CodeHostCredentials.AccessToken(Token.generate()),
            Optional.empty(),
            CodeHostConfig.Mode.LIVE);

    private final InMemoryCodeHost host = new InMemoryCodeHost();
    private final InMemoryQueue queue = new InMemoryQueue();
    private final InMemoryCodeHost.State pullRequest = new InMemoryCodeHost.State();
    private final PullRequestReader reader = new PullRequestReader(host);
    private final PreLandingReview review = new PreLandingReview(host, reader, queue);

    @BeforeEach
    void queuePullRequest() {
        host.statesByNumber.put(1L, pullRequest);
        reconcileAfterFailover(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pullRequestConfirmsItsChangeOnlyWhileItQualifies(boolean hasLabel) {
        if (!hasLabel) {
            pullRequest.labelEvent = null;
        }

        reconcileAfterFailover(1);

        assertThat(queue.confirmedIds.contains(FIRST)).isEqualTo(hasLabel);
    }

    @Test
    void cancellationIsIncompleteUntilTheHostShowsThePullRequestWithoutItsLabel() {
        LabelRemovalCheck check =
                new LabelRemovalCheck(new RepositoryQueues.Destination(host, queue, reader), Runnable::run);
        queue.resolveChange(FIRST, new Verdict.Cancelled("mei"));
        List<QueueEntry> entries = List.of(queue.entriesById.get(FIRST));
        check.findLabelledChanges(entries);
        assertThat(check.findLabelledChanges(entries)).containsExactly(FIRST);

        reconcileAfterFailover(1);
        host.available = false;
        check.findLabelledChanges(entries);
        host.available = true;
        assertThat(check.findLabelledChanges(entries)).containsExactly(FIRST);

        assertThat(check.findLabelledChanges(entries)).isEmpty();
    }

    @Test
    void disconnectionEndsThePendingStatus() {
        PendingStatuses.cancelAll(host);

        assertThat(pullRequest.status.state()).isEqualTo(CommitStatus.State.CANCELLED);
        assertThat(pullRequest.status.description()).contains("disconnected");
    }

    @Test
    void unchangedPullRequestCausesNoFurtherWriteOrChange() {
        reconcileAfterFailover(1);
        assertThat(pullRequest.status)
                .isEqualTo(new CommitStatus(
                        CommitStatus.State.PENDING,
                        "Queued, expected to land by 2130-01-01 10:05 UTC. 1 build is running. No action is needed.",
                        "https://queue.invalid/#/changes/pr-1-1"));
        assertThat(host.writeCount).isOne();
        assertThat(queue.entriesById).containsOnlyKeys(FIRST);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void failureIsReportedOnceWhicheverReplyIsLostAndOnlyANewLabelRetriesIt(int writeNumber) {
        queue.resolveChange(
                FIRST, new Verdict.Failed(FailureReason.BUILD_FAILED, "error\n@everyone", new BuildId(3), null, null));
        host.failingWriteNumber = host.writeCount + writeNumber;
        assertThatThrownBy(() -> reconcileAfterFailover(1)).isInstanceOf(CodeHostException.class);
        reconcileAfterFailover(1);

        assertThat(pullRequest.status.state()).isEqualTo(CommitStatus.State.FAILURE);
        assertThat(pullRequest.commentsByKey.values())
                .singleElement()
                .asString()
                .contains("\n\n    error\n    @everyone\n", "build b3");
        assertThat(pullRequest.labelEvent).isNull();
        assertThat(queue.entriesById).containsOnlyKeys(FIRST);

        pullRequest.labelEvent = new PullRequest.LabelEvent("2", 100, "mei", true);
        reconcileAfterFailover(1);
        assertThat(queue.entriesById).containsOnlyKeys(FIRST, new ChangeId("pr-1-2"));
    }

    @Test
    void pullRequestOfARestoredHostDoesNotGetTheVerdictOfALostOne() {
        queue.resolveChange(FIRST, LANDED);
        pullRequest.headCommit = InMemoryCodeHost.createCommitId();
        pullRequest.labelEvent = new PullRequest.LabelEvent("1", 200, "mei", true);

        reconcileAfterFailover(1);

        assertThat(pullRequest.commentsByKey).isEmpty();
        assertThat(queue.entriesById).containsOnlyKeys(FIRST, new ChangeId("pr-1-2"));
    }

    @Test
    void commitsPushedDuringTheLandingAreNotMarkedMerged() {
        queue.resolveChange(FIRST, LANDED);
        pullRequest.headCommit = InMemoryCodeHost.createCommitId();
        reconcileAfterFailover(1);
        assertThat(pullRequest.open).isTrue();
        assertThat(pullRequest.commentsByKey.values())
                .singleElement()
                .asString()
                .contains("did not land");
        assertThat(queue.entriesById).containsOnlyKeys(FIRST);
    }

    @Test
    void newLeaderMarksALandedPullRequestMergedEvenWithoutItsLabel() {
        queue.resolveChange(FIRST, LANDED);
        pullRequest.labelEvent = null;
        try (ReconcilerLoop unused = new InMemoryQueues(host, queue).startLoop(reader)) {
            await().until(() -> !host.readPullRequests(List.of(1L)).get(1L).open());
        }
    }

    @Test
    void childLandsOnlyAfterItsParentAndWithTheDefaultBranchAsItsBase() {
        InMemoryCodeHost.State child = openChild(false);
        assertThat(review.findBlockedChanges(List.of(FIRST, CHILD))).containsExactly(CHILD);
        assertThat(child.base.name()).isEqualTo("branch-1");

        queue.resolveChange(FIRST, LANDED);
        assertThat(review.findBlockedChanges(List.of(CHILD))).isEmpty();
        assertThat(child.base.name()).isEqualTo("main");
    }

    @Test
    void childIsCancelledIfItsNewBaseRequiresMore() {
        openChild(false).unmetRequirementAfterRetargeting = "a code owner's review is missing";
        queue.resolveChange(FIRST, LANDED);
        assertChildIsWithdrawn();
    }

    @Test
    void childThatCannotBeRetargetedDoesNotBlockLanding() {
        InMemoryCodeHost.State child = openChild(false);
        child.refusesRetargeting = true;
        queue.resolveChange(FIRST, LANDED);
        assertChildIsWithdrawn();

        InMemoryQueues reconciler = new InMemoryQueues(host, queue);
        reconciler.reconcilePullRequest(2, host.readPullRequests(List.of(2L)).get(2L));
        assertThat(child.status.description()).contains("refuses to change the base");
        assertThat(child.labelEvent).isNull();
    }

    @Test
    void unqueuedChildThatCannotBeRetargetedLosesItsLabelOnlyIfItIsOnTheMainline() {
        queue.resolveChange(FIRST, LANDED);
        InMemoryCodeHost.State child = new InMemoryCodeHost.State();
        child.base = new PullRequest.BaseBranch("branch-1", pullRequest.headCommit, false);
        child.retargetFailureCount = Integer.MAX_VALUE;
        child.retargetFailureStatus = 500;
        host.statesByNumber.put(2L, child);
        InMemoryQueues reconciler = new InMemoryQueues(host, queue);
        PullRequest read = host.readPullRequests(List.of(2L)).get(2L);
        assertThatThrownBy(() -> reconciler.reconcilePullRequest(2, read)).hasMessage("bad gateway");
        assertThat(child.labelEvent).isNotNull();

        queue.repository.mainlineCommits.add(child.headCommit);
        reconciler.reconcilePullRequest(2, read);

        assertThat(child.status.description()).isEqualTo("Not queued: its commits are already on main");
        assertThat(child.labelEvent).isNull();
    }

    @Test
    void lostLandingLeavesThePullRequestAndItsBranch() {
        queue.resolveChange(FIRST, LANDED);
        queue.repository.landingStatus = PullRequestRepository.LandingStatus.UNRESOLVED;
        int writeCount = host.writeCount;
        reconcileAfterFailover(1);
        assertThat(host.writeCount).isEqualTo(writeCount);

        queue.repository.landingStatus = PullRequestRepository.LandingStatus.LOST;
        reconcileAfterFailover(1);

        assertThat(pullRequest.open).isTrue();
        assertThat(pullRequest.labelEvent).isNull();
        assertThat(pullRequest.status.description()).contains("rollback");
        assertThat(queue.repository.deletedBranches).isEmpty();
    }

    @Test
    void landingOnACopyOfTheRepositoryLeavesThePullRequestAndItsBranch() {
        queue.resolveChange(FIRST, LANDED);
        queue.repository.copied = true;
        int writeCount = host.writeCount;
        assertThatThrownBy(() -> reconcileAfterFailover(1)).hasMessageContaining("different repositories");
        assertThat(host.writeCount).isEqualTo(writeCount);
        assertThat(queue.repository.deletedBranches).isEmpty();

        queue.repository.copied = false;
        reconcileAfterFailover(1);
        assertThat(pullRequest.open).isFalse();
    }

    @Test
    void childIsCancelledIfItsParentLeftTheQueueDuringItsSubmission() {
        openChild(false);
        queue.cancelChange(FIRST, "mei");
        assertChildIsWithdrawn();
    }

    @Test
    void pullRequestAgainstAProtectedBranchIsNotPartOfAStack() {
        assertThat(openChild(true).status.description()).contains("targets branch-1");
        assertThat(queue.entriesById).containsOnlyKeys(FIRST);
    }

    @Test
    void changeWithoutAPullRequestCannotLand() {
        host.statesByNumber.clear();
        List<ChangeId> changes = List.of(FIRST, new ChangeId("branch"));
        assertThat(review.findBlockedChanges(changes)).containsAll(changes);
    }

    @Test
    void unreadablePullRequestBlocksOnlyItselfAndItsChildUntilItCanBeRead() {
        openChild(false);
        host.statesByNumber.put(3L, new InMemoryCodeHost.State());
        reconcileAfterFailover(3);
        host.unreadableNumbers.add(1L);
        assertThat(review.findBlockedChanges(List.of(FIRST, CHILD, new ChangeId("pr-3-1"))))
                .containsExactlyInAnyOrder(FIRST, CHILD);

        int readCount = host.readCount;
        assertThat(review.findBlockedChanges(List.of(FIRST))).containsExactly(FIRST);
        assertThat(host.readCount).isEqualTo(readCount);
        assertThat(reader.readRetryingUnreadable(List.of(1L, 2L, 3L, 4L)).failedNumbers())
                .containsExactly(1L);

        try (ReconcilerLoop unused = new InMemoryQueues(host, queue).startLoop(reader)) {
            host.unreadableNumbers.clear();
            await().until(() -> review.findBlockedChanges(List.of(FIRST)).isEmpty());
        }
        assertThat(queue.entriesById.values()).hasSize(3).allMatch(QueueEntry::isPending);
    }

    @Test
    void pullRequestThatStaysUnreadableIsReportedUntilItIsRead() {
        host.unreadableNumbers.add(1L);
        try (ReconcilerLoop loop = new InMemoryQueues(host, queue).startLoop(reader)) {
            await().untilAsserted(() -> assertThat(loop.describeStuckPullRequests())
                    .contains("the requests for pull request 1 keep failing: internal error"));
            assertThat(loop.findPollFailure()).isEmpty();

            host.unreadableNumbers.clear();
            loop.acceptHint(new WebhookHint(1, true, "", null));
            await().until(() -> loop.describeStuckPullRequests().isEmpty());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "true, main, true, true",
        "false, main, true, false",
        "true, other, true, false",
        "true, main, false, false"
    })
    void approvalOfAnEarlierCommitCountsOnlyForTheSameDiffAndIfTheRulesKeepIt(
            boolean survivesPush, String baseBranch, boolean hasSameDiff, boolean expectedQueued) {
        InMemoryCodeHost.State updated = approveChild("main");
        updated.reviews =
                List.of(new BranchRules.Review("ada", true, "earlier", baseBranch, 5, Instant.EPOCH, survivesPush));
        queue.repository.hasSameDiff = hasSameDiff;
        reconcileAfterFailover(2);
        assertThat(queue.entriesById.containsKey(CHILD)).isEqualTo(expectedQueued);
    }

    @Test
    void keptApprovalCoversNoEditThatTheDiffOmits() {
        InMemoryCodeHost.State updated = approveChild("main");
        updated.reviews = List.of(new BranchRules.Review("ada", true, "earlier", "main", 5, Instant.EPOCH, true));
        queue.repository.hasSameDiff = true;
        queue.repository.unshownPathsByTip.put("main", "users.py");
        reconcileAfterFailover(2);
        assertThat(queue.entriesById).containsOnlyKeys(FIRST);
    }

    @Test
    void outageOfTheHostIsNotAttributedToAPullRequest() {
        host.available = false;
        assertThatThrownBy(() -> review.findBlockedChanges(List.of(FIRST))).hasMessage("the host is down");
        host.available = true;
        assertThat(review.findBlockedChanges(List.of(FIRST))).isEmpty();
    }

    @Test
    void failureOfEveryPullRequestIsReportedAfterABoundedNumberOfReads() {
        List<Long> numbers = LongStream.rangeClosed(1, 1_000).boxed().toList();
        host.unreadableNumbers.addAll(numbers);
        assertThatThrownBy(() -> reader.readSkippingUnreadable(numbers)).hasMessage("internal error");
        assertThat(host.readCount).isLessThan(3 * PullRequestReader.MAX_UNREADABLE_COUNT);
    }

    @Test
    void readablePullRequestIsReachedBehindAnyNumberOfUnreadableOnes() {
        List<Long> numbers =
                LongStream.rangeClosed(1, 20).map(index -> 21 - index).boxed().toList();
        host.unreadableNumbers.addAll(numbers.subList(0, 19));
        assertThatThrownBy(() -> reader.readSkippingUnreadable(numbers)).hasMessage("internal error");
        assertThat(reader.readSkippingUnreadable(numbers).pullRequests()).containsOnlyKeys(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childWaitsForAPendingParentThatIsNotInTheSamePush(boolean retargeted) {
        InMemoryCodeHost.State child = openChild(false);
        if (retargeted) {
            child.base = pullRequest.base;
        }
        assertThat(review.findBlockedChanges(List.of(CHILD))).containsExactly(CHILD);
        assertThat(child.base.name()).isEqualTo(retargeted ? "main" : "branch-1");
        assertThat(queue.entriesById.get(CHILD).isPending()).isTrue();
    }

    @Test
    void closedPullRequestIsCancelledOnlyAfterTheMainlineWasInspected() {
        pullRequest.open = false;
        queue.repository.inspected = false;
        reconcileAfterFailover(1);
        assertThat(review.findBlockedChanges(List.of(FIRST))).containsExactly(FIRST);
        assertThat(queue.entriesById.get(FIRST).isPending()).isTrue();
        queue.repository.inspected = true;
        reconcileAfterFailover(1);
        assertThat(queue.entriesById.get(FIRST).isWithdrawn()).isTrue();
    }

    @Test
    void forkIsNotQueuedWithoutItsLfsObjects() {
        InMemoryCodeHost.State fork = approveChild("main");
        fork.fromFork = true;
        fork.lfsRefusal = "its fork lacks an object";
        queue.repository.lfsObjects.add(new CommitFiles.LfsObject("oid", 1));
        reconcileAfterFailover(2);
        assertThat(fork.status.description()).endsWith(fork.lfsRefusal);
        assertThat(queue.entriesById).containsOnlyKeys(FIRST);
    }

    @Test
    void approvalOfADiffThatHidesEditsIsVoidAndCausesOneAnalysisButNoChange() {
        InMemoryCodeHost.State child = approveChild("main");
        queue.repository.unshownPathsByTip.put("main", "users.py");
        queue.attempts.clear();
        InMemoryQueues reconciler = new InMemoryQueues(host, queue);
        for (int count = 0; count < 3; count++) {
            reconciler.reconcilePullRequest(
                    2, host.readPullRequests(List.of(2L)).get(2L));
        }
        assertThat(queue.attempts).hasSize(1);
        assertThat(queue.entriesById).containsOnlyKeys(FIRST);
        assertThat(child.status.description()).endsWith("does not show the edits to users.py");
    }

    @ParameterizedTest
    @CsvSource({"release, , false", "release, release, false", "release, main, true", "branch-1, , true"})
    void labelForAnotherBaseNeedsAnApprovalAgainstTheNewOne(
            String formerBase, String approvedBase, boolean expectedQueued) {
        InMemoryCodeHost.State moved = approveChild(Objects.requireNonNullElse(approvedBase, ""));
        moved.approvalCount = 0;
        moved.reviews = approvedBase == null ? List.of() : moved.reviews;
        moved.labelEvent = new PullRequest.LabelEvent("1", 100, "mei", true, formerBase);
        reconcileAfterFailover(2);
        assertThat(queue.entriesById.containsKey(CHILD)).isEqualTo(expectedQueued);
        assertThat(moved.status.description()).contains(expectedQueued ? "Queued" : "add the label again");
    }

    @ParameterizedTest
    @CsvSource({"99, false", "101, true"})
    void labelForAFeatureBranchIsVoidIfThatBranchHadAlreadyLanded(long landingTimeS, boolean expectedQueued) {
        queue.resolveChange(FIRST, LANDED);
        queue.repository.landingTime = Instant.ofEpochSecond(landingTimeS);
        InMemoryCodeHost.State moved = approveChild("");
        moved.approvalCount = 0;
        moved.reviews = List.of();
        moved.labelEvent = new PullRequest.LabelEvent("1", 100, "mei", true, "branch-1");
        reconcileAfterFailover(2);
        assertThat(queue.entriesById.containsKey(CHILD)).isEqualTo(expectedQueued);
        assertThat(moved.status.description()).contains(expectedQueued ? "Queued" : "add the label again");
    }

    @Test
    void pendingChangeIsSubmittedAgainAfterTheMergeMethodHasChanged() {
        host.mergeMethod = LandingConfig.MergeMethod.SQUASH;

        assertThat(review.findBlockedChanges(List.of(FIRST))).containsExactly(FIRST);
        reconcileAfterFailover(1);

        assertThat(queue.listPendingEntries())
                .map(entry -> entry.id() + " " + entry.origin().mergeMethod())
                .containsExactly("pr-1-2 squash");
    }

    @Test
    void labelForTheBranchOfAQueueIsVoidAlthoughThatBranchHasLanded() {
        InMemoryCodeHost.State moved = approveChild("");
        moved.approvalCount = 0;
        moved.reviews = List.of();
        moved.labelEvent = new PullRequest.LabelEvent("1", 100, "mei", true, "branch-1");
        queue.queueBranches.add("branch-1");
        reconcileAfterFailover(2);
        assertThat(queue.entriesById).doesNotContainKey(CHILD);
        assertThat(moved.status.description()).contains("add the label again");
    }

    @ParameterizedTest
    @CsvSource({"4, 1, true", "6, 0, true", "6, 1, false"})
    void approvalBeforeAReopeningCountsOnlyIfTheBaseIsOnRecordSince(
            long reopeningTime, long firstRecordTimeS, boolean expectedQueued) {
        approveChild("main").history = new PullRequest.HeadHistory(reopeningTime, reopeningTime, Long.MAX_VALUE);
        queue.repository.firstRecordTime = Instant.ofEpochSecond(firstRecordTimeS);
        reconcileAfterFailover(2);
        assertThat(queue.entriesById.containsKey(CHILD)).isEqualTo(expectedQueued);
    }

    @ParameterizedTest
    @CsvSource({"4, false", "6, true"})
    void stackedApprovalIsComparedWithEachLaterTipOfTheParent(long pushTime, boolean expectedBlocked) {
        InMemoryCodeHost.State parent = new InMemoryCodeHost.State();
        parent.history = new PullRequest.HeadHistory(
                0, 1, Long.MAX_VALUE, new TreeMap<>(Map.of(2L, "first", pushTime, parent.headCommit)));
        host.statesByNumber.put(3L, parent);
        reconcileAfterFailover(3);
        queue.repository.unshownPathsByTip.put("first", "users.py");
        approveChild("branch-3");
        reconcileAfterFailover(2);
        queue.resolveChange(new ChangeId("pr-3-1"), LANDED);
        assertThat(review.findBlockedChanges(List.of(CHILD)).contains(CHILD)).isEqualTo(expectedBlocked);
    }

    @ParameterizedTest
    @CsvSource({"'', false", "earlier, false", "head, true"})
    void codeOwnerMustApproveTheLatestCommit(String ownersCommit, boolean expectedQueued) {
        InMemoryCodeHost.State child = approveChild("main");
        child.requiresCodeOwners = true;
        if (!ownersCommit.isEmpty()) {
            child.reviews = List.of(
                    child.reviews.get(0),
                    new BranchRules.Review(
                            "noor",
                            true,
                            ownersCommit.equals("head") ? child.headCommit : ownersCommit,
                            "main",
                            4,
                            Instant.EPOCH,
                            false));
        }
        queue.repository.textsByPath.put(".github/CODEOWNERS", "/billing/ @raj @noor");
        queue.repository.modifiedPaths.add("billing/rates.txt");
        reconcileAfterFailover(2);
        assertThat(child.status.description())
                .contains(expectedQueued ? "Queued" : "code owner of billing/rates.txt: @raj or @noor");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void landingIsCompletedWhicheverReplyIsLost(int writeNumber) {
        InMemoryCodeHost.State child = openChild(false);
        queue.resolveChange(FIRST, LANDED);
        host.failingWriteNumber = host.writeCount + writeNumber;
        await().ignoreExceptionsInstanceOf(CodeHostException.class).until(() -> {
            reconcileAfterFailover(1);
            return true;
        });
        assertThat(child.base.name()).isEqualTo("main");
        assertThat(queue.repository.deletedBranches).containsExactly("branch-1");
        assertThat(pullRequest.status.description()).isEqualTo("Landed as landed");
    }

    @Test
    void branchThatMovesDuringTheMergeIsKeptWithAComment() {
        queue.resolveChange(FIRST, LANDED);
        pullRequest.mergeListener = () -> pullRequest.branchMoved = true;
        reconcileAfterFailover(1);
        assertThat(queue.repository.deletedBranches).isEmpty();
        assertThat(pullRequest.commentsByKey.values())
                .singleElement()
                .asString()
                .contains("remain on the branch");
    }

    @Test
    void childThatIsOpenedDuringTheMergeIsRetargeted() {
        queue.resolveChange(FIRST, LANDED);
        pullRequest.mergeListener = () -> openChild(false);
        reconcileAfterFailover(1);
        assertThat(host.statesByNumber.get(2L).base.name()).isEqualTo("main");
    }

    @Test
    void failedRetargetingBlocksOnlyThatPullRequest() {
        openChild(false);
        host.statesByNumber.put(3L, new InMemoryCodeHost.State());
        reconcileAfterFailover(3);
        queue.resolveChange(FIRST, LANDED);
        host.failingWriteNumber = host.writeCount + 1;
        assertThat(review.findBlockedChanges(List.of(CHILD, new ChangeId("pr-3-1"))))
                .containsExactly(CHILD);
        assertThat(queue.entriesById.get(CHILD).isPending()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 1, 100, true", // The parent was only fast-forwarded.
        "4, 4, 100, true", // It was force-pushed before the approval.
        "5, 5, 100, false",
        "6, 6, 100, false",
        "0, 6, 100, false", // It was opened, or its record was deleted, after the approval.
        "0, 1, 0, false", // Its latest push is not on record yet.
        "0, 1, 5, false" // It was closed before the approval.
    })
    void approvalAgainstAParentCountsOnlyIfItsBranchCannotHaveLostCommits(
            long rewriteTime, long startTime, long endTime, boolean expectedQueued) {
        InMemoryCodeHost.State parent = new InMemoryCodeHost.State();
        parent.history = new PullRequest.HeadHistory(rewriteTime, startTime, endTime);
        host.statesByNumber.put(3L, parent);
        reconcileAfterFailover(3);
        InMemoryCodeHost.State child = approveChild("branch-3");
        reconcileAfterFailover(2);
        assertThat(queue.entriesById.containsKey(CHILD)).isEqualTo(expectedQueued);
        assertThat(child.status.description())
                .contains(expectedQueued ? "Queued" : "ada approved a diff that may have omitted commits");
    }

    @Test
    void commitThatAParentMayHaveHeldWithoutARecordNeedsAnApprovalAgainstTheDefaultBranch() {
        InMemoryCodeHost.State child = approveChild("branch-1");
        queue.intermediateCommits.add("dropped");
        reconcileAfterFailover(2);
        queue.resolveChange(FIRST, LANDED);
        reconcileAfterFailover(2);
        assertThat(queue.entriesById).containsOnlyKeys(FIRST);
        assertThat(child.status.description()).contains("may have omitted commits");

        child.reviews = List.of(new BranchRules.Review("ada", true, child.headCommit, "main", 6, Instant.EPOCH, false));
        reconcileAfterFailover(2);
        assertThat(review.findBlockedChanges(List.of(CHILD))).isEmpty();
    }

    @Test
    void approvalAgainstABranchThatWasNeverQueuedDoesNotCount() {
        approveChild("rejected");
        reconcileAfterFailover(2);
        assertThat(queue.entriesById).containsOnlyKeys(FIRST);
    }

    @Test
    void retargetedChildIsWithdrawnIfTheParentOfItsApprovalDoesNotLand() {
        approveChild("branch-1");
        reconcileAfterFailover(2);
        queue.cancelChange(FIRST, "mei");
        assertChildIsWithdrawn();
    }

    @Test
    void forcePushThatRestoredTheHeadStillWithdrawsThePullRequest() {
        pullRequest.history = new PullRequest.HeadHistory(2, 2, Long.MAX_VALUE);
        assertThat(review.findBlockedChanges(List.of(FIRST))).containsExactly(FIRST);
        assertThat(queue.entriesById.get(FIRST).isWithdrawn()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"4, false, false", "4, true, true", "6, false, true"})
    void recordOfThePushedCommitsProvesWhatTheMainlineHad(
            long pushTime, boolean listsOtherCommit, boolean expectedBlocked) {
        InMemoryCodeHost.State child = approveChild("main");
        child.history = new PullRequest.HeadHistory(
                0,
                0,
                1,
                Long.MAX_VALUE,
                new TreeMap<>(Map.of(pushTime, child.headCommit)),
                listsOtherCommit ? Set.of("other", child.headCommit) : Set.of(child.headCommit));
        queue.repository.unshownPathsByTip.put("main", "users.py");
        reconcileAfterFailover(2);
        assertThat(review.findBlockedChanges(List.of(CHILD)).contains(CHILD)).isEqualTo(expectedBlocked);
    }

    @ParameterizedTest
    @CsvSource({"branch-1, false", "renamed, true"})
    void approvalCountsOnlyAgainstTheCurrentNameOfTheParent(String baseBranch, boolean expectedQueued) {
        pullRequest.headBranch = "renamed";
        approveChild(baseBranch).base = new PullRequest.BaseBranch(baseBranch, pullRequest.headCommit, false);
        reconcileAfterFailover(2);
        assertThat(queue.entriesById.containsKey(CHILD)).isEqualTo(expectedQueued);
    }

    @ParameterizedTest
    @CsvSource({"9, true", "11, false"})
    void childMustHaveLeftItsBaseBeforeTheParentWasClosed(long retargetTime, boolean expectedQueued) {
        pullRequest.history = new PullRequest.HeadHistory(0, 1, 10);
        approveChild("branch-1").history = new PullRequest.HeadHistory(0, retargetTime, Long.MAX_VALUE);
        reconcileAfterFailover(2);
        assertThat(queue.entriesById.containsKey(CHILD)).isEqualTo(expectedQueued);
    }

    @ParameterizedTest
    @CsvSource({"-1, true", "1, false"})
    void approvalIsVoidIfAnotherChangeHasSinceLandedFromABranchOfThatName(long landingTimeS, boolean expectedQueued) {
        queue.resolveChange(FIRST, LANDED);
        queue.repository.landingTime = Instant.ofEpochSecond(landingTimeS);
        InMemoryCodeHost.State renamed = new InMemoryCodeHost.State();
        renamed.headBranch = "branch-1";
        host.statesByNumber.put(3L, renamed);
        reconcileAfterFailover(3);
        approveChild("branch-1");

        InMemoryQueues reconciler = new InMemoryQueues(host, queue);
        reconciler.reconcilePullRequest(2, host.readPullRequests(List.of(2L)).get(2L));
        assertThat(queue.entriesById.containsKey(CHILD)).isEqualTo(expectedQueued);
    }

    @Test
    void childIsWithdrawnIfItsBaseBecomesProtected() {
        openChild(false).base = new PullRequest.BaseBranch("branch-1", pullRequest.headCommit, true);
        queue.resolveChange(FIRST, LANDED);
        assertChildIsWithdrawn();
    }

    @Test
    void childWaitsIfItsRetargetingHadNoEffect() {
        openChild(false).ignoresRetargeting = true;
        queue.resolveChange(FIRST, LANDED);
        assertThat(review.findBlockedChanges(List.of(CHILD))).containsExactly(CHILD);
    }

    @Test
    void lateRecordOfAnEarlierForcePushCancelsNoChange() {
        InMemoryCodeHost.State pushed = approveChild("main");
        pushed.history = new PullRequest.HeadHistory(0, 1, 0, new TreeMap<>(Map.of(1L, "earlier")));
        reconcileAfterFailover(2);
        pushed.history = new PullRequest.HeadHistory(6, 6, Long.MAX_VALUE);
        reconcileAfterFailover(2);
        assertThat(queue.entriesById.values()).hasSize(2).allMatch(QueueEntry::isPending);
    }

    @Test
    void unsupportedRuleStopsLandingAndAdmissionButCancelsNothing() {
        host.unsupportedRules.add("the rule workflows");
        assertThatThrownBy(() -> review.findBlockedChanges(List.of(FIRST))).hasMessageContaining("the rule workflows");
        assertThat(openChild(false).status.description()).contains("the rule workflows");
        reconcileAfterFailover(1);
        assertThat(queue.entriesById.values()).singleElement().matches(QueueEntry::isPending);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void branchIsDeletedOnlyAfterItsChildrenWereRetargeted(boolean refusesRetargeting) {
        InMemoryCodeHost.State child = openChild(false);
        child.refusesRetargeting = refusesRetargeting;
        queue.resolveChange(FIRST, LANDED);
        reconcileAfterFailover(1);
        reconcileAfterFailover(1);
        assertThat(pullRequest.open).isFalse();
        assertThat(child.base.name()).isEqualTo(refusesRetargeting ? "branch-1" : "main");
        assertThat(queue.repository.deletedBranches).isEqualTo(refusesRetargeting ? List.of() : List.of("branch-1"));
    }

    @ParameterizedTest
    @CsvSource({"5, true", "1000, false"})
    void parentIsMarkedMergedAfterItsChildWasRetargetedUnlessThatKeepsFailing(
            int failureCount, boolean expectedRetargeted) {
        InMemoryCodeHost.State child = openChild(false);
        child.retargetFailureCount = failureCount;
        queue.resolveChange(FIRST, LANDED);
        InMemoryQueues reconciler = new InMemoryQueues(host, queue);
        List<String> basesAtMerge = new ArrayList<>();
        pullRequest.mergeListener = () -> basesAtMerge.add(child.base.name());
        for (int count = 0; count < OptionalSteps.MAX_LIMITED_ATTEMPT_COUNT && pullRequest.open; count++) {
            try {
                reconciler.reconcilePullRequest(
                        1, host.readPullRequests(List.of(1L)).get(1L));
            } catch (CodeHostException e) {
                assertThat(e).hasMessage("bad gateway");
            }
        }
        assertThat(basesAtMerge).containsExactly(expectedRetargeted ? "main" : "branch-1");
    }

    @Test
    void mergedParentShowsItsLandingBeforeItsChildIsRetargetedOnlyIfThatKeepsFailing() {
        InMemoryCodeHost.State child = openChild(false);
        child.retargetFailureCount = OptionalSteps.MAX_LIMITED_ATTEMPT_COUNT;
        queue.resolveChange(FIRST, LANDED);
        pullRequest.open = false;
        InMemoryQueues reconciler = new InMemoryQueues(host, queue);
        for (int count = 0; count < OptionalSteps.MAX_LIMITED_ATTEMPT_COUNT; count++) {
            assertThat(pullRequest.status.state()).isEqualTo(CommitStatus.State.PENDING);
            assertThatThrownBy(() -> reconciler.reconcilePullRequest(
                            1, host.readPullRequests(List.of(1L)).get(1L)))
                    .hasMessage("bad gateway");
        }
        assertThat(pullRequest.status.description()).endsWith("will be repeated");
        reconcileAfterFailover(1);
        assertThat(queue.repository.deletedBranches).containsExactly("branch-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childThatWasPushedDirectlyIsRetargetedIfPossibleAndEnded(boolean refusesRetargeting) {
        InMemoryCodeHost.State child = openChild(false);
        child.refusesRetargeting = refusesRetargeting;
        queue.resolveChange(CHILD, LANDED);
        reconcileAfterFailover(2);
        assertThat(child.base.name()).isEqualTo(refusesRetargeting ? "branch-1" : "main");
        assertThat(child.open).isFalse();
    }

    @Test
    void queuedChildKeepsItsApprovalIfTheMergeButtonRetargetsIt() {
        InMemoryCodeHost.State child = approveChild("branch-1");
        child.base = new PullRequest.BaseBranch("branch-1", pullRequest.headCommit, false);
        reconcileAfterFailover(2);
        queue.resolveChange(FIRST, LANDED);
        child.base = pullRequest.base;
        child.reviews = List.of(new BranchRules.Review("ada", true, child.headCommit, "", 5, Instant.EPOCH, false));
        child.history = new PullRequest.HeadHistory(9, 0, 9, 0, new TreeMap<>(), Set.of());
        assertThat(review.findBlockedChanges(List.of(CHILD))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void pullRequestThatLandedAsPartOfAnotherIsMarkedMergedWhicheverReplyIsLost(int writeNumber) {
        InMemoryCodeHost.State contained = failContainedPullRequest(null);
        queue.resolveChange(FIRST, LANDED);
        host.failingWriteNumber = host.writeCount + writeNumber;
        assertThatThrownBy(() -> reconcileAfterFailover(2)).hasMessage("the reply was lost");
        reconcileAfterFailover(2);
        assertThat(contained.open).isFalse();
        assertThat(contained.status.description()).isEqualTo("Landed as landed");
        assertThat(contained.commentsByKey).isEmpty();
        assertThat(queue.repository.deletedBranches).containsExactly("branch-2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyPullRequestFailsUnlessALandedOneContainsIt(boolean reverted) {
        InMemoryCodeHost.State contained = failContainedPullRequest(null);
        queue.resolveChange(FIRST, reverted ? LANDED : new Verdict.Cancelled("mei"));
        queue.repository.reverted = reverted;
        reconcileAfterFailover(2);
        assertThat(contained.open).isTrue();
        assertThat(contained.status.state()).isEqualTo(CommitStatus.State.FAILURE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pullRequestWhoseLandingARestoreHasLostIsMergedUnlessItWasReverted(boolean reverted) {
        queue.resolveChange(FIRST, new Verdict.Failed(FailureReason.EMPTY_DIFF, "empty diff", null, null, null));
        queue.repository.landingsByHead.put(pullRequest.headCommit, "landed");
        queue.repository.reverted = reverted;

        reconcileAfterFailover(1);

        assertThat(pullRequest.open).isEqualTo(reverted);
        assertThat(pullRequest.status.description()).startsWith(reverted ? "Failed" : "Landed as landed");
    }

    @Test
    void newLabelSubmitsAContainedPullRequestAgainBecauseItsLandingMayBeReverted() {
        InMemoryCodeHost.State contained = failContainedPullRequest(null);
        queue.resolveChange(FIRST, LANDED);
        contained.labelEvent = new PullRequest.LabelEvent("2", 100, "mei", true);
        reconcileAfterFailover(2);
        assertThat(contained.open).isTrue();
        assertThat(queue.entriesById).containsKey(new ChangeId("pr-2-2"));
    }

    @Test
    void pullRequestWaitsIfAContainingOneWasQueuedDuringItsSubmission() {
        InMemoryCodeHost.State contained = failContainedPullRequest(FIRST);
        reconcileAfterFailover(2);
        assertThat(contained.status.description()).endsWith("queued as part of pull request 1");
        queue.cancelChange(FIRST, "mei");
        reconcileAfterFailover(2);
        assertThat(queue.entriesById.get(new ChangeId("pr-2-2")).isPending()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", ", false"})
    void reopenedPullRequestIsSubmittedAgainBecauseItsLandingMayBeReverted(
            String labelEventId, boolean expectedQueued) {
        queue.resolveChange(FIRST, LANDED);
        reconcileAfterFailover(1);
        pullRequest.open = true;
        pullRequest.history = new PullRequest.HeadHistory(7, 7, Long.MAX_VALUE);
        pullRequest.labelEvent =
                labelEventId == null ? null : new PullRequest.LabelEvent(labelEventId, 100, "mei", true);
        reconcileAfterFailover(1);
        assertThat(pullRequest.open).isTrue();
        assertThat(queue.entriesById.containsKey(new ChangeId("pr-1-2"))).isEqualTo(expectedQueued);
        assertThat(queue.repository.deletedBranches).hasSize(1);
    }

    /** Opens pull request 2, whose attempt has failed because its head is that of pull request 1. */
    private InMemoryCodeHost.State failContainedPullRequest(ChangeId stackParent) {
        InMemoryCodeHost.State contained = approveChild("main");
        reconcileAfterFailover(2);
        contained.headCommit = pullRequest.headCommit;
        contained.reviews = null;
        contained.status = null;
        Verdict verdict = new Verdict.Failed(FailureReason.EMPTY_DIFF, "empty diff", null, null, null);
        queue.entriesById.compute(
                CHILD,
                (id, entry) -> new QueueEntry(
                        id,
                        InMemoryQueue.createChange(contained.headCommit),
                        List.of(),
                        stackParent,
                        entry.origin(),
                        verdict));
        return contained;
    }

    /** Opens a pull request against main that was approved at time 5, against {@code baseBranch}. */
    private InMemoryCodeHost.State approveChild(String baseBranch) {
        InMemoryCodeHost.State child = new InMemoryCodeHost.State();
        child.reviews =
                List.of(new BranchRules.Review("ada", true, child.headCommit, baseBranch, 5, Instant.EPOCH, false));
        host.statesByNumber.put(2L, child);
        return child;
    }

    private void assertChildIsWithdrawn() {
        assertThat(review.findBlockedChanges(List.of(CHILD))).containsExactly(CHILD);
        assertThat(queue.entriesById.get(CHILD).isWithdrawn()).isTrue();
    }

    private InMemoryCodeHost.State openChild(boolean baseProtected) {
        InMemoryCodeHost.State child = new InMemoryCodeHost.State();
        child.base = new PullRequest.BaseBranch("branch-1", pullRequest.headCommit, baseProtected);
        host.statesByNumber.put(2L, child);
        reconcileAfterFailover(2);
        return child;
    }

    private void reconcileAfterFailover(long number) {
        new InMemoryQueues(host, queue)
                .reconcilePullRequest(
                        number, host.readPullRequests(List.of(number)).get(number));
    }
}
