package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.history.CommitGraph;
import io.mergeq.git.history.GraphBudget;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BranchStackTest {
    private final TestQueue queue;
    private final TestRemote remote;

    BranchStackTest(@TempDir Path directory) throws IOException {
        queue = new TestQueue(directory);
        remote = queue.remote;
    }

    @Test
    void changeOnOldMainlineRevertsNothing() throws IOException {
        remote.createBranch("old", Map.of("a", "1"));
        queue.pushToMainline(Map.of("README", "newer"));

        assertThat(queue.submitBranch("old").spec().linesChanged()).isEqualTo(1);
        assertThat(queue.landChange("old")).containsExactly("a");
    }

    @Test
    void excludesDirectPushThatQueueHasNotRecorded() throws IOException {
        String tip = remote.pushToMainline(Map.of("README", "newer"));

        assertThat(queue.submitNewBranch("a", "main", Map.of("a", "1")).change().baseCommits())
                .containsExactly(tip);
    }

    @Test
    void stacksOnNearestPendingChange() throws IOException {
        queue.submitNewBranch("a", "main", Map.of("shared", "a", "a", "1"));
        queue.submitNewBranch("b", "a", Map.of("shared", "b", "b", "1"));
        ChangeSpec spec = queue.submitNewBranch("c", "b", Map.of("shared", "c")).spec();

        assertThat(spec.parent()).isEqualTo(new ChangeId("b"));
        assertThat(spec.title()).isEqualTo("Change c");
        assertThat(queue.landChange("a")).containsExactly("a", "shared");
        assertThat(queue.landChange("b")).containsExactly("b", "shared");
        assertThat(queue.landChange("c")).containsExactly("shared");
    }

    @ParameterizedTest
    @ValueSource(strings = {"child", "parent"})
    void holdsOnlyOwnDiffAfterParentLandedSquashed(String branch) throws IOException {
        queue.submitNewBranch("parent", "main", Map.of("README", "parent", "shared", "parent"));
        queue.landChange("parent");
        queue.pushToMainline(Map.of("README", "edited later"));
        remote.createBranch(branch, "parent", Map.of("shared", "child"));
        queue.createSubmitter("other").submitBranch(TestQueue.createRequest("child", branch));

        assertThat(queue.landChange("child")).containsExactly("shared");
    }

    @Test
    void acceptsBranchThatMergedSquashedParentAndLaterEditOfIt() throws IOException {
        queue.submitNewBranch("parent", "main", Map.of("shared", "parent"));
        remote.createBranch("child", "parent", Map.of("child", "1"));
        queue.landChange("parent");
        String mainline = queue.pushToMainline(Map.of("shared", "later"));
        remote.checkOutRevision("child");
        remote.getCloneGit().runCommand("merge", "-Xtheirs", mainline);
        remote.writeFiles(Map.of("shared", "child"));
        remote.commitAndPush("child", "Edit shared");

        assertThat(queue.submitBranch("child").spec().title()).isEqualTo("Change child");
        assertThat(queue.landChange("child")).containsExactly("child", "shared");
        assertThat(remote.getRemoteGit().runCommand("log", "-1", "--format=%B").output())
                .startsWith("Change child\n\nEdit shared\n");
    }

    @Test
    void excludesSquashedParentFromBranchWithTwoMergeBases(@TempDir Path traceDirectory) throws IOException {
        String earlyTopic = remote.createBranch("early", Map.of("early", "1")).commit();
        queue.submitNewBranch("parent", "main", Map.of("parent", "1"));
        queue.landChange("parent");
        String lateTopic = remote.createBranch("late", Map.of("late", "1")).commit();
        for (String name : List.of("main", "parent")) {
            remote.checkOutRevision(name);
            remote.getCloneGit().runCommand("merge", earlyTopic, lateTopic);
            remote.commitAndPush(name, "Use both topics");
        }
        queue.pushToMainline(Map.of("parent", "edited", "early", "edited"));

        assertThat(queue.submitNewBranch("child", "parent", Map.of("late", "2"))
                        .change()
                        .mergeBases())
                .containsExactlyInAnyOrder(earlyTopic, lateTopic);
        assertThat(queue.landChange("child")).containsExactly("late");

        Path traceFile = traceDirectory.resolve("trace");
        CommitGraph.readGraph(
                queue.mirror.getGit().withVariable("GIT_TRACE", traceFile.toString()),
                remote.resolveRevision("main"),
                List.of(remote.resolveRevision("child")),
                new GraphBudget(GraphBudget.MAX_SUBMITTED_COMMIT_COUNT).createReservation());
        assertThat(Files.readAllLines(traceFile))
                .as("one command reads the history of all merge bases")
                .filteredOn(line -> line.contains("git log"))
                .hasSize(1);
    }

    @Test
    void stacksPullRequestOnItsBaseWithoutSharedCommit() throws IOException {
        queue.submitNewBranch("parent", "main", Map.of("parent", "1"));
        String commit = remote.createBranch("child", Map.of("child", "1")).commit();
        PullRequestOrigin origin = new PullRequestOrigin(2, "", "Child", "mei", "child", "1", "parent", 0, List.of());

        queue.submitter.submitBranch(TestQueue.createRequest("child", "child").withPullRequest(origin, commit));

        assertThat(queue.getChange("child").spec().parent()).isEqualTo(new ChangeId("parent"));
    }

    @Test
    void stacksOnParentThatGainedCommits() throws IOException {
        remote.createBranch("parent", Map.of("README", "draft", "parent", "1"));
        remote.createBranch("child", "parent", Map.of("child", "1"));
        queue.submitNewBranch("parent", "parent", Map.of("README", "A test repository\n"));

        assertThat(queue.submitBranch("child").spec().parent()).isEqualTo(new ChangeId("parent"));
        queue.landChange("parent");
        assertThat(queue.landChange("child")).containsExactly("child");
    }

    @Test
    void failsChildOfSupersededParentAndStacksItAgain() throws IOException {
        queue.submitNewBranch("parent", "main", Map.of("parent", "1"));
        queue.submitNewBranch("child", "parent", Map.of("child", "1"));
        remote.createBranch("parent", "parent", Map.of("parent", "2"));
        queue.submitRef("parent2", "parent");
        queue.submitRef("child2", "child");

        assertThat(((Verdict.Failed) queue.getVerdict("child")).reason()).isEqualTo(FailureReason.PARENT_NOT_LANDED);
        assertThat(queue.getChange("child2").spec().parent()).isEqualTo(new ChangeId("parent2"));
    }

    @Test
    void namesChildWithWhichParentHasLanded() throws IOException {
        remote.createBranch("parent", Map.of("parent", "1"));
        queue.submitNewBranch("child", "parent", Map.of("child", "1"));
        queue.landChange("child");
        queue.submitBranch("parent");

        assertThat(((Verdict.Failed) queue.getVerdict("parent")).message())
                .isEqualTo("empty diff: the branch has already landed as part of change child (branch child)");
    }

    @Test
    void includesCommitsOfParentThatDidNotLand() throws IOException {
        ChangeId parent =
                queue.submitNewBranch("parent", "main", Map.of("parent", "1")).getId();
        queue.executeCommand(new Command.CancelChange(parent, "mei", false));

        assertThat(queue.submitNewBranch("child", "parent", Map.of("child", "1"))
                        .spec()
                        .parent())
                .isNull();
        assertThat(queue.landChange("child")).containsExactly("child", "parent");
    }

    @Test
    void recognizesParentThatIsAcceptedAndLandsDuringAnalysis() throws IOException {
        remote.createBranch("parent", Map.of("shared", "parent"));
        queue.interleavedActions.add(() -> {
            queue.createSubmitter("other").submitBranch(TestQueue.createRequest("parent", "parent"));
            return queue.landChange("parent");
        });
        queue.submitNewBranch("child", "parent", Map.of("shared", "child"));

        assertThat(queue.landChange("child")).containsExactly("shared");
    }

    @Test
    void refusesTwoUnrelatedPendingParentsUntilOneLands() throws IOException {
        String first =
                queue.submitNewBranch("a", "main", Map.of("a", "1")).change().commit();
        queue.submitNewBranch("b", "main", Map.of("b", "1"));
        remote.getCloneGit().runCommand("merge", first);
        remote.writeFiles(Map.of("a", "2"));
        remote.commitAndPush("both", "Use both");

        assertThatThrownBy(() -> queue.submitRef("both", "both")).hasMessageContaining("can be stacked on only one");
        queue.landChange("a");
        assertThat(queue.submitBranch("both").spec().parent()).isEqualTo(new ChangeId("b"));
        queue.landChange("b");
        assertThat(queue.landChange("both")).containsExactly("a");
    }
}
