package io.mergeq.coordinator.landing;

import static io.mergeq.coordinator.landing.OwnDiffFixture.createText;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The merges and cherry-picks that authors make land, unless git has silently made a wrong edit in them. */
class AuthorMergeTest {
    private static final Map<String, String> FEATURE = Map.of("x/feature", "1\n");
    private static final Map<String, String> CHILD = Map.of("y/child", "1\n");

    private final LandingFixture queue;
    private final OwnDiffFixture history;
    private final TestRemote remote;

    AuthorMergeTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        history = new OwnDiffFixture(queue);
        remote = queue.remote;
    }

    @ParameterizedTest
    @ValueSource(strings = {"parser 2\nrouter 1\n", "parser 2\nrouter 2 adapted\n"})
    void landsAuthorsResolution(String resolution) throws IOException {
        history.pushCommit("main", "main", Map.of("x/lock", "parser 1\nrouter 1\n"));
        history.landNewBranch("parent", "main", Map.of("x/lock", "parser 2\nrouter 1\n"));
        history.pushCommit("child", "parent", Map.of("x/lock", "parser 2\nrouter 2\n"));
        pushResolution("child", "child", "main", Map.of("x/lock", resolution));
        history.pushCommit("main", "main", Map.of("z/other", "1"));
        history.pushMerge("child", "child", "main");
        Map<String, String> edits = Map.of("x/lock", resolution.replace("router 1", "router 2"));
        history.pushCommit("child", "child", edits);

        assertThat(history.landBranch("child")).isEqualTo(edits);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesLineThatGitRestoredOutsideTheResolvedConflict(int commandIndex) throws IOException {
        String text = createText("key");
        history.pushCommit("main", "main", Map.of("x/file", text));
        history.landNewBranch("parent", "main", Map.of("x/file", "debug\n" + text + "parent\n"));
        history.pushCommit("child", "parent", Map.of("x/file", text + "child\n"));
        pushResolution("child", "child", "main", Map.of("x/file", "debug\n" + text + "child\n"));

        assertThat(history.landRepairedBranch("child", history.submitRefusedBranch("child"), commandIndex))
                .isEqualTo(Map.of("x/file", (commandIndex == 0 ? "" : "debug\n") + text + "child\n"));
    }

    @Test
    void landsBranchThatHasCorrectedItsMerge() throws IOException {
        history.landNewBranch("parent", "main", Map.of("x/debug", "1", "x/feature", "1"));
        history.pushCommit("child", "parent", Map.of("x/debug", ""));
        history.pushMerge("child", "child", "main");
        history.pushCommit("child", "child", Map.of("x/debug", ""));

        assertThat(history.landBranch("child")).isEqualTo(Map.of("x/debug", ""));
    }

    @ParameterizedTest
    @CsvSource({"false, 3", "true, 3", "true, other"})
    void mergesBranchWhoseMergeBasesConflict(boolean mergesCommits, String resolution) throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        history.pushCommit("main", "main", Map.of("x/version", "0\n"));
        String left = history.pushCommit("left", "main", Map.of("x/version", "1\n"));
        String right = history.pushCommit("right", "main", Map.of("x/version", "2\n"));
        pushResolution("main", left, right, Map.of("x/version", "3\n"));
        history.recordMainline();
        pushResolution("work", right, left, Map.of("x/version", resolution + "\n"));
        history.pushCommit("work", "work", CHILD);

        if (resolution.equals("3")) {
            assertThat(history.landBranch("work")).isEqualTo(CHILD);
        } else {
            history.branches.submitBranch("work");
            queue.assertFailed("work", FailureReason.MERGE_CONFLICT, "x/version");
        }
    }

    @Test
    void landsChildThatResolvedTheSameConflictAsItsSquashedParent() throws IOException {
        history.pushCommit("main", "main", Map.of("x/version", "0\n"));
        history.landNewBranch("bottom", "main", FEATURE);
        String first = history.pushCommit("parent", "bottom", Map.of("x/version", "1\n", "x/feature", "2\n"));
        history.pushCommit("main", "main", Map.of("x/version", "2\n"));
        Map<String, String> resolution = Map.of("x/version", "3\n", "x/feature", "2\n");
        pushResolution("parent", first, "main", resolution);
        history.pushCommit("child", first, CHILD);
        pushResolution("child", "child", "main", resolution);
        history.landBranch("parent");

        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }

    @ParameterizedTest
    @CsvSource({"-x, false", "--no-edit, false", "--no-edit, true"})
    void landsBackportOfLanding(String option, boolean isRestored) throws IOException {
        history.enableMergeCommits();
        history.pushCommit("release", "main", Map.of("z/version", "1"));
        history.pushCommit("fix", "main", FEATURE);
        history.branches.submitBranch("fix");
        LandingFixture.Backup backup = queue.createBackup();
        history.landBranch("fix");
        String landing = remote.checkOutRevision("main");
        remote.checkOutRevision("release");
        remote.getCloneGit().runCommand("cherry-pick", option, "-m", "1", landing);
        remote.commitAndPush("release", "Release");

        assertThat(history.landBranch("release")).containsOnlyKeys("z/version");
        if (isRestored) {
            backup.restoreQueue();
            history.recordMainline();
        }
        assertThat(((Verdict.Landed) queue.getVerdict("fix")).commit()).isEqualTo(landing);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pending", "landed"})
    void refusesTrailerThatListsPendingCommit(String forgedId) throws IOException {
        history.enableMergeCommits();
        history.landNewBranch("landed", "main", Map.of("z/other", "1"));
        String commit = history.branches.submitNewBranch("pending", "main", FEATURE);
        history.pushCommit(
                "forged", "main", CHILD, "Title\n\nMergeq-Commit: " + commit + "\nMergeq-Change-Id: " + forgedId);

        assertThat(history.landRepairedBranch("forged", history.submitRefusedBranch("forged"), 0))
                .isEqualTo(CHILD);
        assertThat(history.landBranch("pending")).isEqualTo(FEATURE);
    }

    @ParameterizedTest
    @CsvSource({"ancestry, true", "empty commit, true", "ancestry, false"})
    void landsBranchWithoutEditsOnlyAsMergeCommit(String kind, boolean mergesCommits) throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        history.pushCommit("release", "main", FEATURE);
        String head = kind.equals("ancestry")
                ? history.pushMerge("sync", "main", "release", "--strategy=ours")
                : history.pushCommit("sync", "main", Map.of());

        if (mergesCommits) {
            assertThat(history.landBranch("sync")).isEmpty();
            assertThat(remote.resolveRevision("main^2")).isEqualTo(head);
            remote.getRemoteGit().runCommand("branch", "again", "sync");
        }
        String id = mergesCommits ? "again" : "sync";
        history.branches.submitBranch(id);
        queue.assertFailed(id, FailureReason.EMPTY_DIFF, "empty diff");
    }

    @ParameterizedTest
    @CsvSource({"ours, false", "ours, true", "ort, false"})
    void marksChangeAsLandedOnlyIfPushedMergeHasItsEdits(String strategy, boolean mergesCommits) throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        history.branches.submitNewBranch("work", "main", FEATURE);
        history.branches.submitNewBranch("child", "work", CHILD);

        history.pushMerge("main", "main", "work", "--strategy=" + strategy);
        history.recordMainline();

        if (strategy.equals("ours")) {
            history.resolveChange("work");
            queue.assertFailed("work", FailureReason.MERGE_CONFLICT, "without its edits of x/feature");
            queue.assertFailed("child", FailureReason.PARENT_NOT_LANDED, "work");
            assertThat(history.landRepairedBranch("work", history.getFailureMessage("work"), 0))
                    .isEqualTo(FEATURE);
        } else {
            assertThat(queue.getVerdict("work")).isInstanceOf(Verdict.Landed.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ours", "ort"})
    void pushedMergeThatEditsAFileOfAChangeLandsItOnlyWithItsHunks(String strategy) throws IOException {
        String text = OwnDiffFixture.createText("line");
        history.pushCommit("main", "main", Map.of("x/file", text));
        String edited = text.replace("line 0", "feature");
        String head = history.branches.submitNewBranch("work", "main", Map.of("x/file", edited));
        remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("merge", "--no-ff", "--no-commit", "--strategy=" + strategy, head);
        remote.writeFiles(Map.of("x/file", (strategy.equals("ours") ? text : edited).replace("line 7", "other")));
        remote.commitAndPush("main", "Merge work");

        history.recordMainline();

        if (strategy.equals("ours")) {
            history.resolveChange("work");
            queue.assertFailed("work", FailureReason.MERGE_CONFLICT, "without its edits of x/file");
        } else {
            assertThat(queue.getVerdict("work")).isInstanceOf(Verdict.Landed.class);
        }
    }

    /** Merges {@code other} into {@code startPoint}, which must conflict, and pushes that with {@code files} to {@code branch}. */
    private void pushResolution(String branch, String startPoint, String other, Map<String, String> files)
            throws IOException {
        String otherCommit = remote.checkOutRevision(other);
        remote.checkOutRevision(startPoint);
        assertThat(remote.getCloneGit()
                        .runUnchecked("", List.of("merge", otherCommit))
                        .output())
                .contains("CONFLICT");
        remote.writeFiles(files);
        remote.commitAndPush(branch, "Merge " + other);
    }
}
