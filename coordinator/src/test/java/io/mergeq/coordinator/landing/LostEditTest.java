package io.mergeq.coordinator.landing;

import static io.mergeq.coordinator.landing.OwnDiffFixture.createText;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.FailureReason;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch never lands silently without a landed edit that it has, and that the mainline has undone. */
class LostEditTest {
    private static final String TEXT = createText("key");
    private static final Map<String, String> FEATURE = Map.of("x/feature", "pass\n");
    private static final Map<String, String> MIXED_REVERT = Map.of("x/feature", "", "z/note", "Withdrawn\n");

    /** It equals the feature's file, so that git takes one for a rename of the other. */
    private static final Map<String, String> FIX = Map.of("y/fix", "pass\n");

    private final LandingFixture queue;
    private final OwnDiffFixture history;
    private final TestRemote remote;

    /** The versions of a file before a landing, in it, and in each later commit of the mainline. An empty one is absent. */
    record Versions(String name, String before, String landed, List<String> later) {
        Versions(String name, String before, String landed, String... later) {
            this(name, before, landed, List.of(later));
        }

        @Override
        public String toString() {
            return name;
        }
    }

    LostEditTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        history = new OwnDiffFixture(queue);
        remote = queue.remote;
    }

    static Stream<Versions> listReverts() {
        String edited = TEXT.replace("key 1", "one");
        String inserted = TEXT.replace("key 2", "new\nkey 2");
        return Stream.of(
                new Versions("one of two hunks", TEXT, edited.replace("key 6", "six"), edited),
                new Versions("one line of a hunk", TEXT, edited.replace("key 2", "two"), edited),
                new Versions("deleted file", TEXT, "", TEXT),
                new Versions("deleted line", TEXT, TEXT.replace("key 3\n", ""), edited),
                new Versions("binary file", "\0old", "\0new", "\0old"),
                new Versions(
                        "edited first", TEXT, edited, TEXT.replace("key 1", "other"), TEXT.replace("key 2", "two")),
                new Versions("edited afterwards", TEXT, edited, TEXT, TEXT.replace("key 1", "other")),
                new Versions("with an adjacent edit", TEXT, inserted, TEXT.replace("key 2", "two")),
                new Versions("element of a list", "[\na\n]\n", "[\na,\nb\n]\n", "[\na,\nb,\nc\n]\n", "[\na,\nc\n]\n"),
                new Versions("line that is added elsewhere", TEXT, inserted, TEXT, TEXT + "new\n"),
                new Versions("line of an inserted block", TEXT, TEXT + "new 1\nnew 2\n", TEXT + "new 1\n"),
                new Versions("line of an added file", "", TEXT, TEXT.replace("key 3\n", "")),
                new Versions("word of an edited line", "f(a=1, b=3)\n", "f(a=2, b=4)\n", "f(a=1, b=4)\n"),
                new Versions("inserted argument", "f(a)\n", "f(a, b, c)\n", "f(a, c)\n"),
                new Versions(
                        "word of a line that was edited since",
                        "f(a=1, b=3)\n",
                        "f(a=2, b=3)\n",
                        "f(a=2, b=4)\n",
                        "f(a=1, b=4)\n"),
                new Versions("below another entry", TEXT, TEXT + "new\n", TEXT + "new\nother\n", TEXT + "other\n"));
    }

    static Stream<Versions> listEdits() {
        String inserted = TEXT.replace("key 2", "new 1\nnew 2\nkey 2");
        return Stream.of(
                new Versions("inserted line is replaced", TEXT, TEXT + "new\n", TEXT + "other\n"),
                new Versions("inserted block is rewritten", TEXT, inserted, TEXT.replace("key 2", "other\nkey 2")),
                new Versions(
                        "deleted part is restored", TEXT, inserted, inserted.replace("new 2\n", ""), inserted + "a\n"),
                new Versions("edited word is edited again", "f(a=1, b=3)\n", "f(a=2, b=4)\n", "f(a=5, b=4)\n"),
                new Versions(
                        "equal word is deleted elsewhere",
                        "a b\n" + TEXT,
                        "a b\n" + TEXT + "b\n",
                        "a\n" + TEXT + "b\n"),
                new Versions("inserted block is moved", TEXT, inserted, TEXT + "new 1\nnew 2\n"),
                new Versions("inserted lines are sorted", TEXT, inserted, "new 1\n" + TEXT + "new 2\n"),
                new Versions("adjacent line is deleted", TEXT, inserted, inserted.replace("key 2\n", "")),
                new Versions("edit is restored", TEXT, inserted, TEXT, inserted + "other\n"),
                new Versions("edited file is deleted", TEXT, inserted, ""),
                new Versions("added file is rewritten", "", TEXT, "other\n"),
                new Versions("binary file is replaced", "\0old", "\0new", "\0other"));
    }

    @ParameterizedTest
    @MethodSource("listReverts")
    void refusesChildAfterRevertOf(Versions versions) throws IOException {
        pushChildAfter(versions);

        String message = history.submitRefusedBranch("child");

        assertThat(message).contains("reverted in x/file since");
        assertThat(history.landRepairedBranch("child", message, 1)).isEqualTo(FIX);
    }

    @ParameterizedTest
    @MethodSource("listEdits")
    void landsChildAfter(Versions versions) throws IOException {
        pushChildAfter(versions);

        assertThat(history.landBranch("child")).isEqualTo(FIX);
    }

    @ParameterizedTest
    @CsvSource({
        "one commit, false", "several commits, false", "several commits, true", "merged landing, false",
        "merged revert, false", "edited merge, false", "pending, false", "pending, true"
    })
    void repairsBranchWithOrWithoutFeature(String shape, boolean mergesCommits) throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        String other = history.pushCommit("other", "main", Map.of("z/other", "1"));
        if (shape.equals("several commits")) {
            history.pushCommit("feature", "main", Map.of("x/feature", "draft\n"));
            history.landNewBranch("feature", "feature", FEATURE);
        } else {
            history.landNewBranch("feature", "main", FEATURE);
        }
        Map<String, String> ownEdits = new HashMap<>(FIX);
        history.pushCommit("again", "feature", FIX);
        switch (shape) {
            case "merged landing" -> history.pushMerge("again", "again", "main");
            case "edited merge" -> {
                remote.getCloneGit().runCommand("merge", "--no-ff", "--no-commit", other);
                remote.writeFiles(Map.of("z/other", "2"));
                remote.commitAndPush("again", "Merge");
                ownEdits.put("z/other", "2");
            }
            case "pending" -> history.branches.submitBranch("again");
            default -> {}
        }
        history.landNewBranch("revert", "main", MIXED_REVERT);
        if (shape.equals("merged revert")) {
            history.pushMerge("again", "again", "main");
        }

        String message;
        if (shape.equals("pending")) {
            history.resolveChange("again");
            queue.assertFailed("again", FailureReason.MERGE_CONFLICT, "reverted in x/feature");
            message = history.getFailureMessage("again");
        } else {
            message = history.submitRefusedBranch("again");
        }

        remote.getRemoteGit().runCommand("branch", "whole", "again");
        assertThat(history.landRepairedBranch("again", message, 1)).isEqualTo(ownEdits);
        assertThat(history.landRepairedBranch("whole", message, 0)).isEqualTo(FEATURE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 21})
    void repairsStackThatOneCommitReverted(int ownCommitCount) throws IOException {
        history.pushCommit("main", "main", Map.of("x/limit", "1\n"));
        history.landNewBranch("first", "main", Map.of("x/limit", "2\n", "x/debug", "1\n"));
        history.pushCommit("second", "first", Map.of("x/debug", ""));
        history.landNewBranch("second", "second", Map.of("x/limit", "3\n"));
        history.pushCommit("main", "main", Map.of("x/limit", "1\n"));
        Map<String, String> expectedEdits = new HashMap<>(Map.of("x/limit", "3\n"));
        remote.checkOutRevision("second");
        for (int count = 1; count <= ownCommitCount; count++) {
            expectedEdits.put("y/count", count + "\n");
            remote.writeFiles(expectedEdits);
            remote.getCloneGit().runCommand("add", "--all");
            remote.getCloneGit().runCommand("commit", "--message=Count");
        }
        remote.getCloneGit().runCommand("push", remote.getUrl(), "HEAD:refs/heads/again");

        assertThat(history.landRepairedBranch("again", history.submitRefusedBranch("again"), 0))
                .isEqualTo(expectedEdits);
    }

    @Test
    void findsMergeCommitOfSiblingThatLandedAnEarlierCommit() throws IOException {
        history.enableMergeCommits();
        history.pushCommit("shared", "main", FEATURE);
        history.landNewBranch("sibling", "shared", Map.of("z/sibling", "1"));
        history.landNewBranch("parent", "shared", Map.of("z/parent", "1"));
        history.pushCommit("main", "main", MIXED_REVERT);
        history.pushCommit("child", "parent", FIX);

        assertThat(history.submitRefusedBranch("child")).contains("reverted in x/feature");
    }

    @Test
    void namesPendingParentWhoseCommitsTheRepairCopies() throws IOException {
        history.landNewBranch("feature", "main", FEATURE);
        history.branches.submitNewBranch("parent", "feature", FIX);
        history.pushCommit("main", "main", MIXED_REVERT);
        history.pushCommit("child", "parent", Map.of("y/child", "1"));

        String message = history.submitRefusedBranch("child");

        assertThat(message).contains("first cancel the pending change parent");
        queue.cancelChange("parent");
        assertThat(history.landRepairedBranch("child", message, 0)).containsOnlyKeys("x/feature", "y/fix", "y/child");
    }

    @Test
    void refusesBranchWhoseFixConflictsWithRevert() throws IOException {
        history.landNewBranch("feature", "main", FEATURE);
        history.pushCommit("main", "main", MIXED_REVERT);
        history.pushCommit("again", "feature", Map.of("x/feature", "fixed\n"));

        assertThat(history.landRepairedBranch("again", history.submitRefusedBranch("again"), 0))
                .isEqualTo(Map.of("x/feature", "fixed\n"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"rename", "mode", "hunk of a renamed file"})
    void refusesChildAfterRevertedChangeOf(String kind) throws IOException {
        history.pushCommit("main", "main", Map.of("x/file", TEXT));
        remote.writeFiles(FEATURE);
        switch (kind) {
            case "rename" -> remote.getCloneGit().runCommand("mv", "x/file", "x/moved");
            case "mode" -> setExecutable("x/file", true);
            default -> remote.writeFiles(Map.of("x/file", TEXT + "new\n"));
        }
        remote.commitAndPush("parent", "Parent");
        history.landBranch("parent");
        remote.checkOutRevision("main");
        switch (kind) {
            case "rename" -> remote.getCloneGit().runCommand("mv", "x/moved", "x/file");
            case "mode" -> setExecutable("x/file", false);
            default -> {
                history.pushCommit("main", "main", Map.of("x/file", "", "x/moved", TEXT + "new\n"));
                remote.writeFiles(Map.of("x/moved", TEXT));
            }
        }
        remote.commitAndPush("main", "Undo");
        history.recordMainline();
        history.pushCommit("child", "parent", FIX);

        assertThat(history.landRepairedBranch("child", history.submitRefusedBranch("child"), 0))
                .containsKeys("y/fix", kind.equals("mode") ? "x/file" : "x/moved");
    }

    @Test
    void landsChildAfterRenameAndRewrite() throws IOException {
        history.landNewBranch("parent", "main", Map.of("x/file", TEXT));
        history.pushCommit("main", "main", Map.of("x/file", "", "x/moved", TEXT));
        history.pushCommit("main", "main", Map.of("x/moved", "other\n"));
        history.pushCommit("child", "parent", FIX);

        assertThat(history.landBranch("child")).isEqualTo(FIX);
    }

    @Test
    void landsChildThatHasUndoneTheEditToo() throws IOException {
        history.landNewBranch("feature", "main", FEATURE);
        history.pushCommit("main", "main", MIXED_REVERT);
        history.pushCommit("child", "feature", Map.of("x/feature", "", "y/child", "1"));

        assertThat(history.landBranch("child")).isEqualTo(Map.of("y/child", "1"));
    }

    @Test
    void ignoresMessageOfRevertThatUndoesNothing() throws IOException {
        history.landNewBranch("feature", "main", FEATURE);
        history.pushCommit(
                "main", "main", Map.of("z/note", "1"), "This reverts commit " + remote.resolveRevision("main") + ".");
        history.pushCommit("child", "feature", FIX);

        assertThat(history.landBranch("child")).isEqualTo(FIX);
    }

    @Test
    void refusesBranchWhoseCommitsALandingDiscarded() throws IOException {
        history.pushCommit("feature", "main", FEATURE);
        history.pushCommit("sync", "main", Map.of("z/note", "1"));
        history.pushMerge("sync", "sync", "feature", "--strategy=ours");
        history.landBranch("sync");
        history.pushCommit("feature", "feature", FIX);

        assertThat(history.landRepairedBranch("feature", history.submitRefusedBranch("feature"), 0))
                .containsOnlyKeys("x/feature", "y/fix");
    }

    /** The landing also adds a file that stays, so that no revert is exact. */
    private void pushChildAfter(Versions versions) throws IOException {
        history.pushCommit("main", "main", Map.of("x/file", versions.before()));
        history.landNewBranch("parent", "main", Map.of("x/file", versions.landed(), "x/kept", "1\n"));
        for (String version : versions.later()) {
            history.pushCommit("main", "main", Map.of("x/file", version));
        }
        history.pushCommit("child", "parent", FIX);
    }

    private void setExecutable(String path, boolean isExecutable) {
        assertThat(remote.getCloneDirectory().resolve(path).toFile().setExecutable(isExecutable, false))
                .isTrue();
    }
}
