package io.mergeq.coordinator.landing;

import static io.mergeq.coordinator.landing.OwnDiffFixture.createText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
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

/** A branch that contains commits of other changes lands only its own diff. */
class OwnDiffTest {
    private static final Map<String, String> FEATURE = Map.of("x/feature", createText("feature"));
    private static final Map<String, String> CHILD = Map.of("y/child", "child\n");

    private final LandingFixture queue;
    private final OwnDiffFixture history;
    private final TestRemote remote;

    OwnDiffTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        history = new OwnDiffFixture(queue);
        remote = queue.remote;
    }

    @Test
    void followsRenameOfLandedFile() throws IOException {
        String text = createText("feature");
        history.landNewBranch("parent", "main", FEATURE);
        history.pushCommit("main", "main", Map.of("x/feature", "", "x/renamed", text));
        history.pushCommit("child", "parent", Map.of("x/feature", text + "fix\n"));

        assertThat(history.landBranch("child")).isEqualTo(Map.of("x/renamed", text + "fix\n"));
    }

    @Test
    void doesNotRepeatUnionEntryOfParent() throws IOException {
        String root = history.pushCommit("main", "main", Map.of(".gitattributes", "log merge=union\n", "x/log", "1\n"));
        for (String id : List.of("before", "parent", "after")) {
            history.landNewBranch(id, root, Map.of("x/log", "1\n" + id + "\n"));
        }

        assertOnlyChildLands("parent");
    }

    @Test
    void refusesUnionMergeThatRestoresRemovedEntryOfParent() throws IOException {
        history.pushCommit("main", "main", Map.of(".gitattributes", "log merge=union\n", "x/log", "1\n"));
        history.landNewBranch("parent", "main", Map.of("x/log", "1\nparent\n"));
        history.pushCommit("main", "main", Map.of("x/log", "1\nedited\n"));
        history.branches.submitNewBranch("child", "parent", Map.of("x/log", "1\nparent\nchild\n"));

        history.resolveChange("child");

        queue.assertFailed("child", FailureReason.MERGE_CONFLICT, "lines of other changes to x/log");
        String command = OwnDiffFixture.listRepairCommands(history.getFailureMessage("child"))
                .get(0);
        assertThat(history.tryRepairBranch("child", command))
                .as("the author resolves the conflict")
                .isFalse();
    }

    @Test
    void doesNotRepeatInsertionOfParent() throws IOException {
        history.pushAdjacentInsertion();
        history.landBranch("insertion");
        history.pushCommit(
                "main",
                "main",
                Map.of("x/service.sh", remote.readMainlineFile("x/service.sh").replace("help", "help -a")));

        assertOnlyChildLands("insertion");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Edit", "Edit\n\nRELEASE_NOTES: none"})
    void omitsLineThatParentRemovedAfterChildBranched(String message) throws IOException {
        String text = createText("feature");
        history.pushCommit("main", "main", FEATURE);
        String first = history.pushCommit("parent", "main", Map.of("x/feature", "SKIP\n" + text, "x/a", "1"));
        history.pushCommit("parent", first, FEATURE, message);
        history.branches.submitBranch("parent");
        history.branches.submitNewBranch("child", first, CHILD);
        history.landBranch("parent");
        history.pushCommit("main", "main", Map.of("x/feature", text + "other\n"));

        assertThat(history.landBranch("child")).isEqualTo(CHILD);
        queue.assertLanded("parent", "child");
    }

    @Test
    void recognizesCommitsOfMergedSideBranch() throws IOException {
        remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("commit", "--allow-empty", "--message=Start", "--date=2001-01-01T00:00:00");
        remote.commitAndPush("frontend", "Continue");
        history.pushCommit("backend", "main", Map.of("x/stub", "stub"));
        history.pushMerge("frontend", "frontend", "backend");
        history.landBranch("frontend");
        history.pushCommit("child", "backend", Map.of("x/stub", ""));

        assertThat(history.landBranch("child")).isEqualTo(Map.of("x/stub", ""));
    }

    @ParameterizedTest
    @CsvSource({"off, on", "middle, top"})
    void keepsEditOfStackTopThatMergedMainline(String middleValue, String topValue) throws IOException {
        pushStackWithMergedMainline(middleValue, topValue);
        history.branches.submitBranch("top");
        history.landBranch("middle");

        assertThat(history.landBranch("top")).isEqualTo(Map.of("x/flag", topValue, "y/top", "1"));
    }

    @Test
    void keepsComputedBaseFromOlderWorkers() throws IOException {
        pushStackWithMergedMainline("off", "on");
        history.branches.submitBranch("top");

        Payload payload = queue.machine
                .getSubmissions(QueueName.DEFAULT)
                .findSubmission(new ChangeId("top"))
                .payload();

        assertThat(GitChange.removeAnalysis(payload).type()).isEqualTo("git/3");
        assertThat(GitChange.fromPayload(GitChange.removeAnalysis(payload))).isEqualTo(GitChange.fromPayload(payload));
    }

    @Test
    void refusesMergeThatRestoredDeletedFile() throws IOException {
        history.landNewBranch("parent", "main", Map.of("x/debug", "1", "x/feature", "1"));
        history.pushCommit("child", "parent", Map.of("x/debug", "", "y/child", "1"));
        String merge = history.pushMerge("child", "child", "main");

        String message = history.submitRefusedBranch("child");

        assertThat(message).contains(merge, "x/debug");
        assertThat(history.landRepairedBranch("child", message, 0)).isEqualTo(Map.of("x/debug", "", "y/child", "1"));
    }

    @Test
    void takesManyEditsForNoRevert() throws IOException {
        history.landNewBranch("parent", "main", Map.of("x/number", "0"));
        remote.checkOutRevision("main");
        for (int number = 1; number <= 101; number++) {
            remote.writeFiles(Map.of("x/number", String.valueOf(number)));
            remote.getCloneGit().runCommand("commit", "--all", "--message=Increment");
        }
        remote.commitAndPush("main", "Release");
        history.recordMainline();

        assertOnlyChildLands("parent");
    }

    @Test
    void ignoresEditBeforeLanding() throws IOException {
        String text = createText("key");
        history.pushCommit("main", "main", Map.of("x/settings", text));
        history.landNewBranch("first", "main", FEATURE);
        history.pushCommit("main", "main", Map.of("x/settings", text.replace("key 0", "other")));
        history.landNewBranch("second", "first", Map.of("x/settings", text.replace("key 7", "second")));
        history.pushCommit("main", "main", Map.of("x/settings", text.replace("key 7", "later")));

        assertOnlyChildLands("second");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, true"})
    void recognizesLandedCommitsOfImportedHistory(boolean oldRelease, boolean deletesFile) throws IOException {
        Git git = history.remote.getCloneGit();
        git.runCommand("switch", "--orphan", "imported");
        history.remote.writeFiles(Map.of("x/code", "1", "x/unsafe", "2"));
        history.remote.commitAndPush("upstream", "Upstream");
        history.pushMerge("import", "main", "upstream", "--allow-unrelated-histories");
        history.branches.submitBranch("import");
        if (oldRelease) {
            history.landAsOldRelease("import");
        } else {
            history.landBranch("import");
        }
        history.landNewBranch("edit", "main", deletesFile ? Map.of("x/unsafe", "") : Map.of("y/other", "1"));
        history.pushCommit("upstream", "upstream", Map.of("x/new", "3"));
        history.pushMerge("update", "main", "upstream", "--allow-unrelated-histories");

        if (deletesFile) {
            String message = history.submitRefusedBranch("update");
            assertThat(message).contains(remote.resolveRevision("main^"), "x/unsafe");
            assertThat(history.landRepairedBranch("update", message, 1)).isEqualTo(Map.of("x/new", "3"));
        } else {
            assertThat(history.landBranch("update")).isEqualTo(Map.of("x/new", "3"));
            assertThat(history.remote
                            .getRemoteGit()
                            .runCommand("log", "-1", "--format=%B", "main")
                            .output())
                    .doesNotContain("Upstream");
        }
    }

    @Test
    void landsUpdateOfHistoryThatWasImportedIntoDirectory() throws IOException {
        Git git = history.remote.getCloneGit();
        git.runCommand("switch", "--orphan", "imported");
        for (String version : List.of("first", "second")) {
            history.remote.writeFiles(Map.of("code", version));
            String upstream = history.remote.commitAndPush("upstream", "Upstream");
            history.remote.checkOutRevision("main");
            git.runCommand("merge", "--strategy=ours", "--no-commit", "--allow-unrelated-histories", upstream);
            history.remote.writeFiles(Map.of("x/code", version));
            history.remote.commitAndPush(version, "Import");

            assertThat(history.landBranch(version)).isEqualTo(Map.of("x/code", version));
            history.remote.checkOutRevision("upstream");
        }
    }

    @Test
    void findsLandingOnSecondParent() throws IOException {
        history.pushCommit("main", "main", Map.of("x/limit", "1"));
        history.pushCommit("local", "main", FEATURE);
        history.landNewBranch("parent", "main", Map.of("x/limit", "2"));
        history.pushMerge("main", "local", "main");
        history.pushCommit("main", "main", Map.of("x/limit", "3"));

        assertOnlyChildLands("parent");
    }

    @Test
    void doesNotMergeLandedParentAgain() throws IOException {
        String legacy = createText("legacy");
        String text = createText("text");
        history.pushCommit("main", "main", Map.of("x/main", "main", "x/legacy", legacy, "z/text", text));
        history.landNewBranch("parent", "main", Map.of("x/legacy", "", "z/legacy", legacy));
        history.branches.submitNewBranch("child", "parent", CHILD);
        history.pushCommit("main", "main", Map.of("z/legacy", "", "z/text", "", "x/text", text));

        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }

    /** Git 2.39 aborts on this merge, and later versions report a conflict. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOnlyChangeWhoseMergeCrashesGit(boolean isPending) throws IOException {
        String legacy = createText("legacy");
        String text = createText("text");
        history.pushCommit("main", "main", Map.of("x/main", "main", "x/legacy", legacy, "z/text", text));
        history.pushCommit("move", "main", Map.of("x/legacy", "", "z/legacy", legacy));
        if (isPending) {
            history.branches.submitBranch("move");
        }
        history.pushCommit("main", "main", Map.of("x/legacy", "", "z/text", "", "x/text", text));
        if (!isPending) {
            history.branches.submitBranch("move");
        }

        history.resolveChange("move");

        queue.assertFailed("move", FailureReason.MERGE_CONFLICT, "merge");
        assertOnlyChildLands("main");
    }

    @Test
    void reportsConflictInFileNamedCarriageReturn() throws IOException {
        history.branches.submitNewBranch("branch", "main", Map.of("\r", "1"));
        history.pushCommit("main", "main", Map.of("\r", "2"));

        history.resolveChange("branch");

        queue.assertFailed("branch", FailureReason.MERGE_CONFLICT, "merge conflict");
    }

    @Test
    void refusesOversizedMessageAndBuildsNoneThatWasAccepted() throws IOException {
        String base = remote.resolveRevision("main");
        String commit = history.pushCommit("large", base, FEATURE, "Fix\n\n" + "a line of a log\n".repeat(200_000));

        assertThatThrownBy(() -> history.branches.submitBranch("large"))
                .hasMessageContaining("2 MiB of commit messages");
        queue.submitChange(new GitChange("large", commit, List.of(base)), "x", null);
        queue.runBuilds("large");
        queue.assertFailed("large", FailureReason.MERGE_CONFLICT, "2 MiB of commit messages");
    }

    private void pushStackWithMergedMainline(String middleValue, String topValue) throws IOException {
        history.pushCommit("main", "main", Map.of("x/flag", "off"));
        history.landNewBranch("bottom", "main", Map.of("x/flag", "on"));
        history.branches.submitNewBranch("middle", "bottom", Map.of("x/flag", middleValue));
        history.pushCommit("top", "middle", Map.of("x/flag", topValue, "y/top", "1"));
        history.pushMerge("top", "top", "main", "-Xours");
    }

    private void assertOnlyChildLands(String startPoint) throws IOException {
        history.pushCommit("child", startPoint, CHILD);
        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }
}
