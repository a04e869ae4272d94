package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitException;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LandedContentTest {
    private final LandingFixture queue;
    private final BranchFixture branches;
    private final TestRemote remote;

    LandedContentTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        branches = new BranchFixture(queue);
        remote = queue.remote;
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void landsRevertedFeatureAgain(boolean revertHasLanded, boolean addsCommit) throws IOException {
        String feature = landFeatureAndSubmitRevert();
        if (revertHasLanded) {
            branches.buildAndLand("revert");
        } else {
            queue.runBuilds("revert");
        }
        remote.getRemoteGit().runCommand("branch", "again", feature);
        if (addsCommit) {
            remote.createBranch("again", feature, Map.of("y/fix", "fix"));
        }
        branches.submitBranch("again");
        branches.buildAndLand("again");
        String id = revertHasLanded ? "again" : "third";
        if (!revertHasLanded) {
            queue.assertFailed(
                    "again", FailureReason.MERGE_CONFLICT, feature + " of another change, which was reverted");
            remote.getRemoteGit().runCommand("branch", id, "again");
            branches.submitBranch(id);
            branches.buildAndLand(id);
        }

        queue.assertLanded("feature", "revert", id);
        assertThat(remote.readMainlineFile("x/feature")).isEqualTo("feature");
        assertThat(remote.getRemoteGit().runCommand("log", "-1", "--format=%s").getFirstLine())
                .isEqualTo("Change feature");
    }

    @Test
    void buildsChangeAgainIfOldWorkerAddedRevertedContent() throws IOException {
        queue.hasOldWorker = true;
        branches.submitNewBranch("a", "main", Map.of("y/fix", "fix"));

        branches.buildAndLand("a");
        queue.assertLanded();

        queue.hasOldWorker = false;
        branches.buildAndLand("a");
        queue.assertLanded("a");
    }

    @Test
    void reportsConflictIfRevertedFeatureWasReplaced() throws IOException {
        String feature = landFeatureAndSubmitRevert();
        branches.buildAndLand("revert");
        pushToMainline(Map.of("x/feature", "replacement"));

        branches.submitNewBranch("again", feature, Map.of("y/fix", "fix"));

        queue.assertFailed("again", FailureReason.MERGE_CONFLICT, "x/feature");
    }

    @Test
    void buildsAllTargetsBeforeLandingPathThatWasNotAnalyzed() throws IOException {
        remote.createBranch("docs", Map.of("x/feature", "feature", "y/docs", "docs"));
        landFeatureAndSubmitRevert();
        branches.submitBranch("docs");
        assertThat(queue.getChange("docs").getSpec().targets()).containsExactly("y");

        branches.buildAndLand("revert", "docs");

        queue.assertLanded("feature", "revert");
        assertThat(queue.getChange("docs").getSpec().targets()).containsExactly("*");
        branches.buildAndLand("docs");
        queue.assertLanded("feature", "revert", "docs");
    }

    @Test
    void buildsChangeAgainIfNewDependencyOnItsTargetLandsFirst() throws IOException {
        branches.submitNewBranch("edit", "main", Map.of("x/file", "1"));
        String graph = LandingFixture.TARGETS.replace("[z/]", "[z/], dependencies: [x]");
        branches.submitNewBranch("edge", "main", Map.of(TargetAnalyzer.TARGETS_FILE, graph));
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("edge"), true, "ada"));

        branches.buildAndLand("edge", "edit");

        queue.assertLanded("edge");
        assertThat(queue.getChange("edit").getSpec().targets()).containsExactly("*");
    }

    @ParameterizedTest
    @ValueSource(strings = {"move", "hold"})
    void buildsChangeAgainIfItsTargetGainsADependencyThatLandsFirst(String operation) throws IOException {
        branches.submitNewBranch("app", "main", Map.of("z/file", "1"));
        branches.submitNewBranch("library", "main", Map.of("x/file", "1"));
        String graph = LandingFixture.TARGETS.replace("[z/]", "[z/], dependencies: [x]");
        branches.submitNewBranch("edge", "main", Map.of(TargetAnalyzer.TARGETS_FILE, graph));
        if (operation.equals("move")) {
            queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("library"), true, "ada"));
            queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("edge"), true, "ada"));
        } else {
            queue.holdAndRelease("app");
        }

        branches.buildAndLand("library", "edge", "app");
        queue.assertLanded("library", "edge");

        branches.buildAndLand("app");
        queue.assertLandedAsBuilt("app");
    }

    @ParameterizedTest
    @ValueSource(strings = {"move", "hold"})
    void buildsChangeAgainIfItsDependenciesAreReordered(String operation) throws IOException {
        pushToMainline(Map.of(".gitattributes", "log merge=union\n", "y/log", "1\n"));
        for (String id : List.of("a", "b", "c")) {
            branches.submitNewBranch(id, "main", Map.of("y/log", "1\n" + id + "\n"));
        }
        queue.runBuilds("c");
        if (operation.equals("move")) {
            queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("b"), true, "ada"));
        } else {
            queue.holdAndRelease("a");
            queue.holdAndRelease("c");
        }

        branches.buildAndLand("b", "a");
        queue.assertLanded("b", "a");

        branches.buildAndLand("c");
        queue.assertLandedAsBuilt("c");
        assertThat(remote.readMainlineFile("y/log")).isEqualTo("1\nb\na\nc\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"direct push", "urgent change", "earlier change"})
    void childDoesNotUndoRevertOfItsParent(String route) throws IOException {
        branches.submitNewBranch("parent", "main", Map.of("x/feature", "feature"));
        if (route.equals("earlier change")) {
            branches.pushEdit("revert", "parent", "rm", "x/feature");
            branches.submitBranch("revert");
        }
        branches.submitNewBranch("child", "parent", Map.of("y/fix", "fix"));
        if (route.equals("earlier change")) {
            branches.buildAndLand("child", "revert", "parent");
        } else {
            branches.buildAndLand("parent");
            revertFeature(route);
            branches.buildAndLand("child");
        }

        queue.assertFailed("child", FailureReason.MERGE_CONFLICT, "which was reverted");
        assertThatThrownBy(() -> remote.readMainlineFile("x/feature")).isInstanceOf(GitException.class);
    }

    @Test
    void keepsEditOfParentThatLandsWhileChildIsPending() throws IOException {
        branches.submitNewBranch("parent", "main", Map.of("x/feature", "feature"));
        branches.submitNewBranch("child", "parent", Map.of("y/fix", "fix"));
        branches.buildAndLand("parent");
        pushToMainline(Map.of("x/feature", "edited"));

        branches.buildAndLand("child");

        queue.assertLanded("parent", "child");
        assertThat(remote.readMainlineFile("x/feature")).isEqualTo("edited");
    }

    @Test
    void mergesAsAttributesRequire() throws IOException {
        pushToMainline(Map.of(
                ".gitattributes",
                "lock merge=binary\n",
                "y/.gitattributes",
                "log merge=union\n",
                "x/lock",
                "1\n2\n3\n4\n5\n",
                "y/log",
                "1\n"));
        branches.submitNewBranch("first", "main", Map.of("x/lock", "a\n2\n3\n4\n5\n", "y/log", "1\na\n"));
        branches.submitNewBranch("lock", "main", Map.of("x/lock", "1\n2\n3\n4\nb\n"));
        branches.submitNewBranch("log", "main", Map.of("y/log", "1\nb\n"));

        branches.buildAndLand("first", "lock", "log");

        queue.assertFailed("lock", FailureReason.MERGE_CONFLICT, "x/lock");
        assertThat(remote.readMainlineFile("y/log")).isEqualTo("1\na\nb\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fast-forward", "direct copy", "queued copy"})
    void landsStackWhoseParentArrivedByAnotherRoute(String route) throws IOException {
        Map<String, String> files = Map.of("x/parent", "parent");
        if (route.equals("queued copy")) {
            branches.submitNewBranch("copy", "main", files);
            queue.runBuilds("copy");
        }
        String parent = branches.submitNewBranch("parent", "main", files);
        branches.submitNewBranch("child", "parent", Map.of("x/parent", "child"));
        if (route.equals("fast-forward")) {
            remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", parent);
        } else if (route.equals("direct copy")) {
            remote.pushToMainline(files);
        }
        queue.runLander();

        branches.buildAndLand(Stream.of("parent", "child")
                .filter(id -> queue.getChange(id) != null)
                .toArray(String[]::new));

        assertThat(queue.getVerdict("parent")).isInstanceOf(Verdict.Landed.class);
        assertThat(remote.readMainlineFile("x/parent")).isEqualTo("child");
    }

    @Test
    void landsRestOfBranchWhoseFirstCommitWasPushedDirectly() throws IOException {
        String first = remote.createBranch("a", Map.of("x/file", "first")).commit();
        branches.submitNewBranch("a", first, Map.of("x/file", "second"));
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", first);
        queue.runLander();

        branches.buildAndLand("a");

        assertThat(remote.readMainlineFile("x/file")).isEqualTo("second");
    }

    @ParameterizedTest
    @CsvSource({"Temporarily-disable, 1, --format=%s -s", "bad, try again later, --format= -p"})
    void failsOnlyChangeWhoseTextHookQuotes(String branch, String content, String logOptions) throws IOException {
        branches.submitNewBranch(branch, "main", Map.of("x/bad", content));
        branches.submitNewBranch("good", "main", Map.of("y/good", "1"));
        remote.installHook(
                "update",
                "if git cat-file -e $3:x/bad 2>/dev/null; then git log " + logOptions + " $2..$3; exit 1; fi");

        branches.buildAndLand(branch, "good");

        queue.assertFailed(branch, FailureReason.PUSH_REJECTED, "hook declined");
        queue.assertLanded("good");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void changeCanBeCancelledWithoutAtomicPushes(int stepCountWithAtomicPushes) throws IOException {
        queue.submitChange("a", "x/a", "1");
        queue.runBuilds("a");
        for (int step = 0; step < stepCountWithAtomicPushes; step++) {
            queue.runStep();
        }
        remote.getRemoteGit().runCommand("config", "receive.advertiseAtomic", "false");

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError()).contains("atomic");
        assertThat(queue.cancelChange("a")).isNull();
    }

    /** Returns the commit of the feature's branch. */
    private String landFeatureAndSubmitRevert() throws IOException {
        String feature = branches.submitNewBranch("feature", "main", Map.of("x/feature", "feature"));
        branches.buildAndLand("feature");
        branches.pushEdit("revert", "main", "revert", "--no-commit", "HEAD");
        branches.submitBranch("revert");
        return feature;
    }

    private void revertFeature(String route) throws IOException {
        if (route.equals("direct push")) {
            branches.pushEdit("main", "main", "rm", "x/feature");
            queue.runLander();
            queue.runBuilds();
        } else {
            branches.pushEdit("revert", "main", "rm", "x/feature");
            branches.submitBranch("revert");
            queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("revert"), true, "ada"));
            branches.buildAndLand("revert");
        }
    }

    private void pushToMainline(Map<String, String> files) throws IOException {
        remote.pushToMainline(files);
        queue.runLander();
        queue.runBuilds();
    }
}
