package io.mergeq.codehost.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.reconciler.PullRequestQueue.Phase;
import io.mergeq.codehost.reconciler.PullRequestQueue.Progress;
import io.mergeq.codehost.reconciler.PullRequestQueue.UrgencyControl;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The statuses, comments and urgency of one queued pull request. */
class ReportingTest {
    private static final ChangeId FIRST = new ChangeId("pr-1-1");

    private final InMemoryCodeHost host = new InMemoryCodeHost();
    private final InMemoryQueue queue = new InMemoryQueue();
    private final InMemoryCodeHost.State pullRequest = new InMemoryCodeHost.State();
    private final InMemoryQueues reconciler = new InMemoryQueues(host, queue);

    @BeforeEach
    void queuePullRequest() {
        host.statesByNumber.put(1L, pullRequest);
        reconcilePullRequest(1);
    }

    @Test
    void refreshesAStatusWithoutAReadAndBoundsTheWritesExceptForOutages() {
        int readCount = host.readCount;
        reconciler.refreshStatuses();
        assertThat(host.writeCount).isOne();

        for (int index = 0; index < 20; index++) {
            queue.progress = new Progress(Phase.ADVANCING, "Step " + index + ".", "No action is needed.");
            reconciler.refreshStatuses();
        }
        assertThat(host.writeCount).isEqualTo(5);
        assertThat(pullRequest.status.description()).endsWith("waits for its turn. No action is needed.");

        queue.progress = new Progress(Phase.BLOCKED, "No build can start.", "An operator should act.");
        reconciler.refreshStatuses();
        assertThat(pullRequest.status.description()).endsWith("No build can start. An operator should act.");
        assertThat(host.readCount).isEqualTo(readCount);
    }

    @Test
    void refreshDoesNotOverwriteTheStatusOfAWithdrawnCommit() {
        String firstCommit = pullRequest.headCommit;
        pullRequest.headCommit = InMemoryCodeHost.createCommitId();
        reconcilePullRequest(1);
        queue.progress = new Progress(Phase.BLOCKED, "No build can start.", "An operator should act.");
        reconciler.refreshStatuses();

        assertThat(host.statusesByCommit.get(firstCommit).description())
                .isEqualTo("Withdrawn: a new commit was pushed");
        assertThat(pullRequest.status.description()).startsWith("Queued");
    }

    @Test
    void longStatusEndsAtAClause() {
        String clause = "Failed: " + "word ".repeat(15) + "end";
        assertThat(new CommitStatus(CommitStatus.State.FAILURE, clause + "; " + "other ".repeat(20), "").description())
                .isEqualTo(clause + " (see details)");
    }

    @Test
    void failureCommentNamesTheConflictingPullRequestAndTheFailingLines() {
        assertThat(failWithConflict())
                .contains(
                        "It probably conflicts with #2.",
                        "\n\nThe author should act. To queue this pull request again",
                        "\n\n    src/a.c:7: error: @all see https://ci.internal:8080/x\n")
                .doesNotContain("compiling");
        assertThat(pullRequest.status.description())
                .isEqualTo("Failed: it probably conflicts with #2; build b3 failed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failureCommentQuotesTheFailedTestsAsCodeUnlessItIsPublic(boolean isPrivate) {
        host.isPrivate = isPrivate;
        queue.failedTests = List.of(
                new FailedTest("shop", "Cart#adds", "expected 3\r@team\n\n```<b>"), new FailedTest("lib", "", ""));

        String comment = failWithConflict();

        if (isPrivate) {
            assertThat(comment)
                    .contains(
                            "The failed tests:\n\n    Cart#adds of shop\n      expected 3\n      @team\n      \n      ```<b>\n\n");
        } else {
            assertThat(comment).contains("tests are not named").doesNotContain("Cart", "expected 3");
        }
    }

    @Test
    void failureCommentLinksToTheRunOfTheTeamsCi() {
        queue.failedRunUrl = Optional.of("http://127.0.0.1/#/builds/7>)@all");

        assertThat(failWithConflict())
                .contains("See [the CI's run](<http://127.0.0.1/#/builds/7%3E)@all>) for the log");
    }

    @Test
    void failureCommentInAPublicRepositoryHasOnlyLocations() {
        host.isPrivate = false;
        queue.repository.textsByPath.put("src/a.c", "");
        assertThat(failWithConflict()).contains("\n\n    src/a.c:7\n").doesNotContain("@all", "internal");
    }

    @Test
    void publicCommentNamesOnlyFilesOfTheTree() {
        host.isPrivate = false;
        queue.repository.textsByPath.put("src/a.c", "");
        queue.buildLog = "/home/ci/slot/src/a.c:7: error: cannot connect to db.corp.example:5432 as user.name:1234";
        queue.resolveChange(
                FIRST,
                new Verdict.Failed(
                        FailureReason.PUSH_REJECTED,
                        "hook: corp.example declines src/a.c",
                        new BuildId(3),
                        null,
                        null));
        reconcilePullRequest(1);
        assertThat(pullRequest.commentsByKey.values() + pullRequest.status.description())
                .contains("declined the push: src/a.c", "    src/a.c:7")
                .doesNotContain("corp", "/home", "user.name");
    }

    @ParameterizedTest
    @ValueSource(ints = {403, 500})
    void refusedCommentDoesNotKeepTheLabel(int status) {
        pullRequest.commentStatus = status;
        queue.resolveChange(FIRST, new Verdict.Failed(FailureReason.BUILD_FAILED, "failed", null, null, null));
        for (int count = 1; status == 500 && count < OptionalSteps.MAX_ATTEMPT_COUNT; count++) {
            assertThatThrownBy(() -> reconcilePullRequest(1)).isInstanceOf(CodeHostException.class);
        }
        reconcilePullRequest(1);
        assertThat(pullRequest.labelEvent).isNull();
    }

    @Test
    void commentsWithTheCommandOfARefusal() {
        InMemoryCodeHost.State refused = new InMemoryCodeHost.State();
        host.statesByNumber.put(2L, refused);
        queue.refusal = "the queue is full";
        reconcilePullRequest(2);
        assertThat(refused.commentsByKey).isEmpty();

        queue.refusal = "contains a reverted commit; run `git rebase --onto a b` on the branch";
        reconcilePullRequest(2);
        assertThat(refused.commentsByKey.values()).singleElement().asString().contains(queue.refusal);
    }

    @Test
    void clearedUrgencyStaysClearedUntilTheLabelIsAddedAgain() {
        pullRequest.urgentLabel = new PullRequest.UrgentLabel("5", "root");
        reconcilePullRequest(1);
        queue.applyUrgencyControl(FIRST, new UrgencyControl(false, "admin"));
        reconcilePullRequest(1);
        assertThat(queue.urgencyControls.get(FIRST)).map(UrgencyControl::urgent).containsExactly(true, false);

        pullRequest.urgentLabel = new PullRequest.UrgentLabel("6", "root");
        reconcilePullRequest(1);
        assertThat(queue.urgencyControls.get(FIRST)).map(UrgencyControl::urgent).containsExactly(true, false, true);
    }

    @Test
    void urgencyFromTheControlNeedsNoLabelAndSurvivesAPush() {
        UrgencyControl control = new UrgencyControl(true, "admin");
        queue.applyUrgencyControl(FIRST, control);
        reconcilePullRequest(1);
        pullRequest.headCommit = InMemoryCodeHost.createCommitId();
        reconcilePullRequest(1);
        reconcilePullRequest(1);

        assertThat(queue.urgencyControls.get(new ChangeId("pr-1-2"))).containsExactly(control);
    }

    /** Returns the comment. */
    private String failWithConflict() {
        host.statesByNumber.put(2L, new InMemoryCodeHost.State());
        reconcilePullRequest(2);
        queue.buildLog = "compiling\n\033[31msrc/a.c:7: error: @all see https://ci.internal:8080/x\nmergeq: failed\n";
        queue.resolveChange(
                FIRST,
                new Verdict.Failed(
                        FailureReason.BUILD_FAILED, "build b3 failed", new BuildId(3), null, new ChangeId("pr-2-1")));
        reconcilePullRequest(1);
        return Iterables.getOnlyElement(pullRequest.commentsByKey.values());
    }

    private void reconcilePullRequest(long number) {
        reconciler.reconcilePullRequest(
                number, host.readPullRequests(List.of(number)).get(number));
    }
}
