package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitException;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.testing.MirrorDamage;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BranchSubmissionTest {
    private final TestQueue queue;
    private final TestRemote remote;

    BranchSubmissionTest(@TempDir Path directory) throws IOException {
        queue = new TestQueue(directory);
        remote = queue.remote;
    }

    @Test
    void landsPinnedCommitAfterBranchIsDeletedAndPruned() throws IOException {
        AcceptedBranch change = queue.submitNewBranch("a", "main", Map.of("a", "1\n2\n"));
        remote.getRemoteGit().runCommand("branch", "-D", "a");
        remote.getRemoteGit().runCommand("gc", "--prune=now");

        assertThat(change.spec())
                .isEqualTo(new ChangeSpec(new ChangeId("a"), TestRemote.AUTHOR, "Change a", List.of("*"), 2, null));
        assertThat(change.analysis().allTargetsReason()).isEqualTo("the mainline has no .mergeq/targets.yaml");
        assertThat(queue.landChange("a")).containsExactly("a");
    }

    @Test
    void listsPendingSubmissionsWithParentsFirst() throws IOException {
        List<String> ids = List.of("e", "d", "c", "b", "a");
        for (int index = 0; index < ids.size(); index++) {
            queue.submitNewBranch(
                    ids.get(index), index == 0 ? "main" : ids.get(index - 1), Map.of(ids.get(index), "1"));
        }

        assertThat(queue.readSubmissionLog(null).requireSubmissions())
                .map(submission -> submission.spec().id().value())
                .isEqualTo(ids);
    }

    @Test
    void acknowledgesRetryOnAnotherCoordinatorUnlessBranchMoved() throws IOException {
        AcceptedBranch change = queue.submitNewBranch("a", "main", Map.of("a", "1"));
        SubmissionResult accepted = new SubmissionResult.Accepted(change.getId());
        assertThat(queue.createSubmitter("other").submitBranch(TestQueue.createRequest("a", "refs/heads/a")))
                .isEqualTo(accepted);
        remote.createBranch("a", Map.of("a", "2"));
        assertRejected(queue.submitRef("a", "a"), Rejection.Reason.CONFLICTING_CONTENT);
        assertThat(queue.submitter.submitBranch(TestQueue.createRequest("a", "a")
                        .withExpectedCommit(change.change().commit())))
                .isEqualTo(accepted);
        queue.landChange("a");
        remote.getRemoteGit().runCommand("branch", "-D", "a");
        assertThat(queue.submitRef("a", "a")).isEqualTo(accepted);
        assertThat(remote.readMainlineFile("a")).isEqualTo("1");
        assertRejected(queue.submitRef("a", "b"), Rejection.Reason.CONFLICTING_CONTENT);
    }

    @Test
    void acceptsPullRequestOnlyAtExpectedCommitAndPushesNoPin() throws IOException {
        String commit = remote.createBranch("a", Map.of("a", "1")).commit();
        remote.getRemoteGit().runCommand("update-ref", "refs/pull/7/head", commit);
        BranchRequest request = TestQueue.createRequest("a", "refs/pull/7/head")
                .withPullRequest(
                        new PullRequestOrigin(
                                7, "https://example.com/7", "Add a", "mei", null, "1", null, 0, List.of()),
                        commit);

        assertRejected(
                queue.submitter.submitBranch(request.withExpectedCommit(remote.resolveRevision("main"))),
                Rejection.Reason.CONFLICTING_CONTENT);
        queue.submitter.submitBranch(request.withExpectedCommit(commit));
        queue.landChange("a");

        assertThat(queue.listPinnedCommits()).isEmpty();
        assertThat(queue.getChange("a").analysis().pullRequest()).isEqualTo(request.pullRequest());
        assertThat(queue.getChange("a").spec().title()).isEqualTo("Add a (#7)");
        assertThat(remote.getRemoteGit().runCommand("log", "-1", "--format=%B").output())
                .isEqualTo("Add a (#7)\n\nChange a\n\nMergeq-Submitter: mei\nMergeq-Commit: " + request.expectedCommit()
                        + "\nMergeq-Change-Id: a\n\n");
    }

    @Test
    void findsParentAfterSnapshotReplacedQueue() throws IOException {
        queue.submitNewBranch("a", "main", Map.of("a", "1"));
        remote.createBranch("parent", Map.of("parent", "1"));
        queue.interleavedActions.add(() -> {
            queue.createSubmitter("other").submitBranch(TestQueue.createRequest("parent", "parent"));
            queue.restoreFromSnapshot();
            return null;
        });

        assertThat(queue.submitNewBranch("child", "parent", Map.of("child", "1"))
                        .spec()
                        .parent())
                .isEqualTo(new ChangeId("parent"));
    }

    @Test
    void returnsPendingChangeForSameBranchAndCommit() throws IOException {
        AcceptedBranch change = queue.submitNewBranch("a", "main", Map.of("a", "1"));

        assertThat(queue.submitRef("again", "a")).isEqualTo(new SubmissionResult.Accepted(change.getId()));
        assertThat(queue.readSubmissionLog(null).nextSequence()).isEqualTo(1);
    }

    @Test
    void supersedesPendingChangeOfSameBranch() throws IOException {
        queue.submitNewBranch("a", "main", Map.of("first", "1"));
        remote.createBranch("a", "a", Map.of("second", "2"));

        assertRejected(
                queue.submitter.submitBranch(new BranchRequest(new ChangeId("a2"), "a", "other-user", false)),
                Rejection.Reason.PERMISSION_DENIED);
        queue.submitRef("a2", "a");

        assertThat(queue.getVerdict("a")).isEqualTo(new Verdict.Cancelled("mei", new ChangeId("a2")));
        assertThat(queue.listDependencies("a2")).isEmpty();
        assertThat(queue.landChange("a2")).containsExactly("first", "second");
    }

    @Test
    void delayedSubmissionOfOlderCommitDoesNotSupersedeNewerCommit() throws IOException {
        remote.createBranch("a", Map.of("a", "old"));
        queue.interleavedActions.add(() -> {
            remote.createBranch("a", Map.of("a", "new"));
            return queue.createSubmitter("other").submitBranch(TestQueue.createRequest("newer", "a"));
        });

        assertThat(queue.submitRef("older", "a")).isEqualTo(new SubmissionResult.Accepted(new ChangeId("newer")));
    }

    @ParameterizedTest
    @CsvSource({"branch, MERGE_CONFLICT, merge conflict in README", "mainline, EMPTY_DIFF, empty diff"})
    void failsInapplicableChangeAndBlocksNobody(String content, FailureReason reason, String message)
            throws IOException {
        remote.createBranch("bad", Map.of("README", content));
        queue.pushToMainline(Map.of("README", "mainline"));
        queue.submitBranch("bad");
        queue.submitNewBranch("good", "main", Map.of("a", "1"));

        Verdict.Failed verdict = (Verdict.Failed) queue.getVerdict("bad");
        assertThat(verdict.reason()).isEqualTo(reason);
        assertThat(verdict.message()).contains(message);
        assertThat(queue.listDependencies("good")).isEmpty();
        assertThat(queue.listPinnedCommits()).hasSize(1);
    }

    @Test
    void acceptsConflictWithPendingChange() throws IOException {
        queue.submitNewBranch("a", "main", Map.of("README", "a"));
        queue.submitNewBranch("b", "main", Map.of("README", "b"));

        assertThat(queue.listDependencies("b")).containsExactly("a");
    }

    @Test
    void warmsUpWithTargetGraphAndSubmitsNothing() throws IOException {
        String mainline = queue.pushToMainline(
                Map.of(".mergeq/targets.yaml", "format: mergeq-targets/1\ntargets:\n- {name: a, paths: [a]}\n"));
        queue.submitBranch("main");

        queue.submitter.warmUpCaches(mainline);

        assertThat(queue.readSubmissionLog(null).submissions()).isEmpty();
        assertThat(queue.listPinnedCommits()).isEmpty();
    }

    @Test
    void failsMainlineItselfAsEmpty() throws IOException {
        queue.submitBranch("main");

        assertThat(((Verdict.Failed) queue.getVerdict("main")).reason()).isEqualTo(FailureReason.EMPTY_DIFF);
    }

    @Test
    void waitsUntilLeaderHasClonedRemote(@TempDir Path directory) throws Exception {
        remote.createBranch("a", Map.of("a", "1"));
        TestQueue newQueue = new TestQueue(directory, remote);
        FutureTask<AcceptedBranch> submission = new FutureTask<>(() -> newQueue.submitBranch("a"));
        new Thread(submission).start();
        assertThatThrownBy(() -> submission.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        newQueue.pushToMainline(Map.of("b", "1"));

        assertThat(submission.get().getId()).isEqualTo(new ChangeId("a"));
    }

    @Test
    void acceptsRetryAfterRemoteOutage() throws IOException {
        remote.createBranch("a", Map.of("a", "1"));
        Path movedRemote = Files.move(Path.of(remote.getUrl()), Path.of(remote.getUrl() + "-moved"));
        assertThatThrownBy(() -> queue.submitRef("a", "a")).isInstanceOf(GitException.class);
        Files.move(movedRemote, Path.of(remote.getUrl()));

        queue.submitBranch("a");
        assertThat(queue.landChange("a")).containsExactly("a");
    }

    @ParameterizedTest
    @EnumSource(names = {"EMPTY_OBJECTS", "MISSING_OBJECTS", "EMPTY_REFS", "STALE_LOCKS", "TRUNCATED_PACKS"})
    void acceptsRetryAfterMirrorIsDamaged(MirrorDamage damage) throws IOException {
        queue.submitNewBranch("first", "main", Map.of("first", "1"));
        remote.createBranch("a", Map.of("a", "1"));
        damage.damageMirror(queue.mirror.getDirectory().resolveSibling("follower"));
        await().atMost(Duration.ofMinutes(1))
                .ignoreException(GitException.class)
                .until(() -> queue.submitRef("a", "a") instanceof SubmissionResult.Accepted);

        assertThat(queue.landChange("a")).containsExactly("a");
    }

    @Test
    void deletesOnlyPinsThatCannotBeUsed() throws IOException {
        CommitPins pins = new CommitPins(queue.mirror, queue);
        queue.submitNewBranch("landed", "main", Map.of("a", "1"));
        queue.landChange("landed");
        String commit = remote.createBranch("pending", Map.of("b", "1")).commit();
        queue.interleavedActions.add(() -> {
            pins.deleteUnusedPins(pins.listPins());
            assertThat(queue.listPinnedCommits())
                    .as("the pin of a submission in progress")
                    .containsExactly(commit);
            queue.timeMs = Duration.ofHours(1).toMillis();
            queue.executeCommand(new Command.InitializeQueue(1));
            pins.deleteUnusedPins(pins.listPins());
            assertThat(queue.listPinnedCommits()).as("the expired pin").isEmpty();
            return commit;
        });

        queue.submitBranch("pending");
        queue.timeMs = Duration.ofDays(1).toMillis();
        queue.executeCommand(new Command.InitializeQueue(1));
        pins.deleteUnusedPins(pins.listPins());

        assertThat(queue.listPinnedCommits())
                .as("the replacement of the expired pin")
                .containsExactly(commit);
    }

    private static void assertRejected(SubmissionResult result, Rejection.Reason reason) {
        assertThat(((SubmissionResult.Rejected) result).rejection().reason()).isEqualTo(reason);
    }
}
