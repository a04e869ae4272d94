package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApprovedDiffTest {
    private static final Instant FUTURE = Instant.parse("2096-01-01T00:00:00Z");

    private TestRemote remote;
    private Mirror mirror;
    private ApprovedDiff diffs;
    private String root;
    private String guard;

    @BeforeEach
    void createGuard(@TempDir Path directory) throws IOException {
        remote = new TestRemote(directory.resolve("remote"));
        root = remote.pushToMainline(Map.of("users.py", "remove()\n"));
        guard = remote.createBranch("guard", Map.of("users.py", "require_admin()\nremove()\n"))
                .commit();
        mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        diffs = new ApprovedDiff(mirror);
    }

    @Test
    void revertOfAnInheritedCommitIsNotShown() throws IOException {
        GitChange change = createChild(Map.of("users.py", "remove()\n", "typo", "fixed"));
        assertThat(diffs.listShownPaths(change.commit(), root)).containsExactly("typo");
        assertThat(diffs.listOwnPaths(change)).containsExactly("typo", "users.py");
        assertThat(diffs.listUnshownPaths(change, FUTURE, mirror.fetchMainline(), id -> true))
                .containsExactly("users.py");
        assertThat(diffs.listUnshownPaths(change, List.of(root, guard))).containsExactly("users.py");
        assertThat(diffs.listUnshownPaths(change, List.of(guard))).isEmpty();
    }

    @Test
    void diffThatAlsoShowsAnInheritedCommitIsValid() throws IOException {
        assertThat(diffs.listUnshownPaths(
                        createChild(Map.of("typo", "fixed")), FUTURE, mirror.fetchMainline(), id -> true))
                .isEmpty();
    }

    @Test
    void emptyDiffShowsNothing() throws IOException {
        GitChange change = createChild(Map.of("typo", "fixed"));
        assertThat(diffs.listUnshownPaths(change, List.of(change.commit()))).containsExactly("typo");
    }

    @Test
    void approvalBeforeTheMergeOfTheInheritedCommitDidNotShowItsRevert() throws IOException {
        GitChange change = createChild(Map.of("users.py", "remove()\n", "typo", "fixed"));
        mergeIntoMainline(remote.pushToMainline(Map.of("before", "text")), guard, "Merge the guard");
        remote.pushToMainline(Map.of("after", "text"));
        mirror.fetchMainline();
        assertThat(diffs.listUnshownPaths(change, Instant.ofEpochSecond(1), mirror.fetchMainline(), id -> true))
                .containsExactly("users.py");
        assertThat(diffs.listUnshownPaths(change, FUTURE, mirror.fetchMainline(), id -> true))
                .isEmpty();
    }

    @Test
    void approvalDuringThePushOfTheInheritedCommitDidNotShowItsRevert() throws IOException {
        GitChange change = createChild(Map.of("users.py", "remove()\n", "typo", "fixed"));
        mergeIntoMainline(root, guard, "Merge\n\nMergeq-Change-Id: guard");
        assertThat(diffs.listUnshownPaths(change, FUTURE, mirror.fetchMainline(), id -> false))
                .containsExactly("users.py");
        assertThat(diffs.listUnshownPaths(change, FUTURE, mirror.fetchMainline(), id -> true))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void directPushAfterTheApprovalWasNotShownWhateverItsCommitterTime(boolean fastForward) throws IOException {
        GitChange change = createChild(Map.of("users.py", "remove()\n", "typo", "fixed"));
        if (fastForward) {
            remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", guard);
        } else {
            mergeIntoMainline(root, guard, "Merge the guard");
        }
        String pushed = mirror.fetchMainline();
        assertThat(diffs.listUnshownPaths(change, FUTURE, root, id -> true)).containsExactly("users.py");
        assertThat(diffs.listUnshownPaths(change, FUTURE, pushed, id -> true)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unionMergeDoesNotHideARestoredLine(boolean restores) throws IOException {
        String shown = remote.pushToMainline(Map.of(".gitattributes", "admins merge=union\n", "admins", "ada\nraj\n"));
        String base =
                remote.createBranch("removal", shown, Map.of("admins", "ada\n")).commit();
        String head = remote.createBranch("child", base, Map.of("admins", restores ? "ada\nraj\nmei\n" : "ada\nmei\n"))
                .commit();
        mirror.fetchCommits(List.of(head));
        assertThat(diffs.listUnshownPaths(new GitChange("child", head, List.of(base)), List.of(shown)))
                .isEqualTo(restores ? List.of("admins") : List.of());
    }

    @Test
    void firstParentOfAPushAfterGitPullWasNoTip() throws IOException {
        String landing = mergeIntoMainline(root, guard, "Merge\n\nMergeq-Change-Id: guard");
        GitChange change = remote.createBranch("edit", landing, Map.of("users.py", "require_owner()\nremove()\n"));
        mergeIntoMainline(
                remote.createBranch("local", root, Map.of("notes", "text")).commit(), landing, "Merge branch main");
        mirror.fetchCommits(List.of(change.commit()));
        assertThat(diffs.listUnshownPaths(
                        new GitChange("edit", change.commit(), List.of(landing)),
                        Instant.ofEpochSecond(1),
                        landing,
                        id -> true))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "merge, '', true",
        "rebase, '', true",
        "merge, extra, false",
        "rebase, extra, false",
        "merge, later, false"
    })
    void updatedBranchHasTheSameDiffUnlessItHasAFurtherEdit(String style, String editedPath, boolean expectedSame)
            throws IOException {
        String tip = remote.pushToMainline(Map.of("later", "text"));
        remote.checkOutRevision(style.equals("merge") ? guard : tip);
        remote.getCloneGit()
                .runCommand(
                        "merge",
                        "--no-commit",
                        style.equals("merge") ? "--no-ff" : "--squash",
                        style.equals("merge") ? tip : guard);
        remote.writeFiles(editedPath.isEmpty() ? Map.of() : Map.of(editedPath, "unreviewed"));

        assertThat(hasSameDiff(guard, remote.commitAndPush("updated", "Update")))
                .isEqualTo(expectedSame);
    }

    @Test
    void updateKeepsNoApprovalOfARevertThatTheDiffHid() throws IOException {
        String approved =
                createChild(Map.of("users.py", "remove()\n", "typo", "fixed")).commit();
        String tip = mergeIntoMainline(root, guard, "Merge the guard");
        String head = remote.createBranch("rebased", tip, Map.of("users.py", "remove()\n", "typo", "fixed"))
                .commit();

        assertThat(hasSameDiff(approved, head)).isFalse();
    }

    @Test
    void branchThatDropsAnApprovedEditHasAnotherDiff() throws IOException {
        String approved = createChild(Map.of("typo", "fixed")).commit();

        assertThat(hasSameDiff(approved, guard)).isFalse();
    }

    @Test
    void updateKeepsNoApprovalIfALaterCommitUndoesAFurtherEdit() throws IOException {
        String edited = remote.createBranch("edited", guard, Map.of("users.py", "unreviewed\n"))
                .commit();
        String head = remote.createBranch("undone", edited, Map.of("users.py", "require_admin()\nremove()\n"))
                .commit();

        assertThat(hasSameDiff(guard, head)).isFalse();
    }

    @Test
    void updateKeepsNoApprovalIfItMergesAnotherBranchWithoutItsEdits() throws IOException {
        String other =
                remote.createBranch("other", root, Map.of("key", "unreviewed")).commit();

        assertThat(hasSameDiff(guard, updateBranch(guard, "merge", "--strategy=ours", other)))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"merge, merge", "merge, rebase", "rebase, merge", "rebase, rebase"})
    void repeatedUpdatesOfSeveralCommitsKeepTheApproval(String firstStyle, String secondStyle) throws IOException {
        String approved = createChild(Map.of("typo", "fixed")).commit();
        String updated = updateBranch(approved, firstStyle, remote.pushToMainline(Map.of("first", "text")));
        String head = updateBranch(updated, secondStyle, remote.pushToMainline(Map.of("second", "text")));

        assertThat(hasSameDiff(approved, head)).isTrue();
    }

    private String updateBranch(String commit, String... gitArguments) throws IOException {
        remote.checkOutRevision(commit);
        remote.getCloneGit().runCommand(gitArguments);
        remote.getCloneGit().runCommand("push", "--force", remote.getUrl(), "HEAD:refs/heads/updated");
        return remote.getCloneGit().runCommand("rev-parse", "HEAD").getFirstLine();
    }

    private boolean hasSameDiff(String approved, String head) throws IOException {
        mirror.fetchMainline();
        mirror.fetchCommits(List.of(approved, head));
        return diffs.hasSameDiff(approved, head, FUTURE, root, id -> true);
    }

    @Test
    void copiedTrailerDoesNotHideARevert() throws IOException {
        remote.checkOutRevision(guard);
        remote.getCloneGit().runCommand("commit", "--amend", "--message=Guard\n\nMergeq-Change-Id: earlier");
        guard = remote.getCloneGit().runCommand("rev-parse", "HEAD").getFirstLine();
        remote.getCloneGit().runCommand("push", "--force", remote.getUrl(), "HEAD:refs/heads/guard");
        GitChange change = createChild(Map.of("users.py", "remove()\n", "typo", "fixed"));
        mergeIntoMainline(root, guard, "Merge\n\nMergeq-Commit: " + guard + "\nMergeq-Change-Id: guard");

        assertThat(diffs.listUnshownPaths(change, Instant.ofEpochSecond(1), root, id -> true))
                .containsExactly("users.py");
    }

    @Test
    void conflictOfMergeBasesThatBothSidesResolvedEquallyIsValid() throws IOException {
        String other = remote.createBranch("other", root, Map.of("users.py", "log()\nremove()\n"))
                .commit();
        for (String branch : List.of(TestRemote.MAINLINE, "work")) {
            remote.checkOutRevision(other);
            remote.getCloneGit().runUnchecked("", List.of("merge", guard));
            remote.writeFiles(Map.of("users.py", "require_admin()\nlog()\nremove()\n", branch, "1"));
            remote.commitAndPush(branch, "Merge");
        }
        String head = remote.resolveRevision("work");
        mirror.fetchCommits(List.of(head));

        assertThat(diffs.listUnshownPaths(
                        new GitChange("work", head, List.of(other, guard)), FUTURE, mirror.fetchMainline(), id -> true))
                .isEmpty();
    }

    private String mergeIntoMainline(String firstParent, String secondParent, String message) throws IOException {
        remote.checkOutRevision(firstParent);
        remote.getCloneGit().runCommand("merge", "--no-ff", "--no-commit", secondParent);
        String commit = remote.commitAndPush(TestRemote.MAINLINE, message);
        mirror.fetchMainline();
        return commit;
    }

    private GitChange createChild(Map<String, String> files) throws IOException {
        String head = remote.createBranch("child", guard, files).commit();
        mirror.fetchCommits(List.of(head));
        return new GitChange("child", head, List.of(guard));
    }
}
