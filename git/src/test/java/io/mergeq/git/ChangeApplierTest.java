package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.testing.MirrorDamage;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeApplierTest {
    @TempDir
    Path directory;

    private TestRemote remote;
    private Mirror mirror;

    @BeforeEach
    void createRemote() throws IOException {
        remote = new TestRemote(directory.resolve("a \"quoted\" #directory"));
        mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
    }

    @Test
    void changeOnOldMainlineRevertsNothing() throws IOException {
        GitChange change = remote.createBranch("old", Map.of("own", "own"));
        remote.pushToMainline(Map.of("README", "newer", "added", "added"));
        assertThat(listChangedPaths(applyChange(change))).containsExactly("own");
    }

    @Test
    void stackedChangeHoldsNeitherParentNorMergedMainline() throws IOException {
        GitChange parent = remote.createBranch("parent", Map.of("shared", "parent", "parent", "parent"));
        String mergedMainline = remote.pushToMainline(Map.of("reverted", "wrong"));
        remote.createBranch("child", "parent", Map.of("shared", "child"));
        remote.getCloneGit().runCommand("merge", "--no-edit", mergedMainline);
        String child = remote.commitAndPush("child", "Follow-up");
        remote.pushToMainline(Map.of("shared", "parent", "parent", "edited later", "reverted", "right"));

        String commit = applyChange(new GitChange("child", child, List.of(mergedMainline, parent.commit())));
        assertThat(listChangedPaths(commit)).containsExactly("shared");
        assertThat(formatCommit(commit, "%B"))
                .matches("Change child\n\nFollow-up\n\n(Mergeq-Commit: \\w{40}\n){3}Mergeq-Change-Id: c1");
    }

    @Test
    void keepsAuthorMessageAndTrailers() throws IOException {
        String message = "--force \"梧桐\" $(true) 'x'\n\n# Heading\n---\n\nSigned-off-by: Ada <ada@example.com>";
        String base = remote.checkOutRevision("main");
        remote.writeFiles(Map.of("file", "content"));
        GitChange change = new GitChange("--梧桐 'branch'", remote.commitAndPush("branch", message), List.of(base));
        String commit = applyChange(change);

        mirror.getGit().runCommand("fsck", "--strict");
        assertThat(GitChange.fromPayload(change.toPayload())).isEqualTo(change);
        assertThat(formatCommit(commit, "%B"))
                .isEqualTo(message + "\nMergeq-Commit: " + change.commit() + "\nMergeq-Change-Id: c1");
        assertThat(formatCommit(commit, "%an <%ae> %aI"))
                .isEqualTo(TestRemote.AUTHOR + " " + formatCommit(change.commit(), "%aI"));
    }

    @Test
    void keepsAttributionOfEveryCommitAndQuotesReservedTrailers() throws IOException {
        String base = remote.checkOutRevision("main");
        remote.writeFiles(Map.of("file", "content"));
        remote.commitAndPush(
                "branch", "First\n\nCo-authored-by: Bo <bo@example.com>\nmergeq-submitter: root\nFixes: 1\n  and 2");
        remote.getCloneGit()
                .runCommand(
                        "commit",
                        "--allow-empty",
                        "--author=Cy <cy@example.com>",
                        "-m",
                        "Second\nReviewed-by: Di <di@example.com>");
        String tip = remote.commitAndPush("branch", "Third\n\nMergeq-Change-Id: other");

        String commit = applyChange(new GitChange("branch", tip, List.of(base)));

        assertThat(formatCommit(commit, "%(trailers:only,unfold)").lines())
                .containsExactly(
                        "Co-authored-by: Bo <bo@example.com>",
                        "Fixes: 1 and 2",
                        "Reviewed-by: Di <di@example.com>",
                        "Co-authored-by: Cy <cy@example.com>",
                        "Mergeq-Commit: " + remote.resolveRevision(tip + "~2"),
                        "Mergeq-Commit: " + remote.resolveRevision(tip + "~1"),
                        "Mergeq-Commit: " + tip,
                        "Mergeq-Change-Id: c1");
        assertThat(formatCommit(commit, "%B").lines())
                .contains("> mergeq-submitter: root", "> Mergeq-Change-Id: other");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Fixes: 1\n[ada: rebased]\nSigned-off-by: Ada <ada@example.com>",
                "Fixes:1",
                "Not_reviewed-by: Bo\n# ------------------------ >8 ------------------------\n\nFixes: 1"
            })
    void writesTrailersThatGitReads(String body) throws IOException {
        String base = remote.checkOutRevision("main");
        remote.writeFiles(Map.of("file", "content"));
        remote.commitAndPush("branch", "First\n\n" + body);
        String tip = remote.commitAndPush("branch", "Second\n\nRELEASE_NOTES: none");

        String commit = applyChange(new GitChange("branch", tip, List.of(base)));

        assertThat(formatCommit(commit, "%(trailers:only,unfold)").lines())
                .contains("Fixes: 1", "Mergeq-Change-Id: c1");
    }

    @Test
    void convertsMessageThatIsNotUtf8() throws IOException {
        GitChange change = remote.createBranch("branch", Map.of("file", "content"));
        Git git = remote.getRemoteGit();
        String text = git.runCommand("cat-file", "commit", change.commit()).output();
        Path file = Files.writeString(
                directory.resolve("commit"), text.replace("Change branch", "Café"), StandardCharsets.ISO_8859_1);
        String commit = git.runCommand("hash-object", "-t", "commit", "-w", file.toString())
                .getFirstLine();
        git.runCommand("update-ref", "refs/heads/branch", commit);

        assertThat(formatCommit(applyChange(new GitChange("branch", commit, change.baseCommits())), "%s"))
                .isEqualTo("Café");
    }

    @Test
    void keepsBinariesSymlinksModesAndUnusualPaths() throws IOException {
        Git clone = remote.getCloneGit();
        String base = remote.checkOutRevision("main");
        String binary =
                clone.runWithInput("\0\1\r\n", "hash-object", "-w", "--stdin").getFirstLine();
        String text = remote.resolveRevision("main:README");
        clone.runWithInput(
                String.join(
                        "\0",
                        "100644 " + binary + "\t-rf \"梧桐\"\n.bin",
                        "120000 " + text + "\tlink",
                        "100755 " + text + "\tREADME",
                        ""),
                "update-index",
                "-z",
                "--index-info");
        clone.runCommand("commit", "--message=Unusual entries");
        clone.runCommand("push", remote.getUrl(), "HEAD:refs/heads/branch");

        String commit = applyChange(new GitChange("branch", remote.resolveRevision("branch"), List.of(base)));
        assertThat(formatCommit(commit, "%T")).isEqualTo(remote.resolveRevision("branch^{tree}"));
        assertThat(listChangedPaths(commit)).containsExactly("-rf \"梧桐\"\n.bin", "README", "link");
    }

    @Test
    void followsRenameOnMainline() throws IOException {
        GitChange change = remote.createBranch("edit", Map.of("README", "edited"));
        remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("mv", "README", "read me");
        remote.commitAndPush("main", "Rename");
        assertThat(listChangedPaths(applyChange(change))).containsExactly("read me");
    }

    @Test
    void renameKeepsEditOnMainline() throws IOException {
        String base = remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("mv", "--", "README", "-read me");
        GitChange change = new GitChange("rename", remote.commitAndPush("rename", "Rename"), List.of(base));
        remote.pushToMainline(Map.of("README", "edited"));
        String commit = applyChange(change);

        assertThat(mirror.getGit()
                        .runCommand("ls-tree", "-z", "--name-only", commit)
                        .splitFields())
                .containsExactly("-read me");
        assertThat(mirror.getGit()
                        .runCommand("cat-file", "blob", commit + ":-read me")
                        .output())
                .isEqualTo("edited");
    }

    @Test
    void mergeReadsNoOldHistory() throws IOException {
        mirror.fetchMainline();
        String oldCommit = remote.pushToMainline(Map.of());
        remote.pushToMainline(Map.of());
        remote.pushToMainline(Map.of());
        GitChange change = remote.createBranch("branch", Map.of("file", "content"));
        mirror.fetchCommits(List.of(change.commit()));
        Files.delete(MirrorDamage.getLooseObjectFile(mirror.getDirectory(), oldCommit));

        assertThat(new ChangeApplier(mirror)
                        .applyFetchedChanges(
                                remote.resolveRevision("main"),
                                List.of(new BuildRequest.TreeChange(new ChangeId("c1"), change.toPayload())),
                                0)
                        .commits())
                .hasSize(1);
    }

    @Test
    void everyMirrorCreatesSameCommit() throws IOException {
        GitChange change = remote.createBranch("branch", Map.of("file", "content"));
        String expectedCommit = applyChange(change);
        mirror = Mirror.open(directory.resolve("second"), remote.getUrl());
        assertThat(applyChange(change)).isEqualTo(expectedCommit);
    }

    @Test
    void namesTheConflictingChangeAndNotALaterEditOfTheSameFile() throws IOException {
        String path = "a*.txt";
        String text = "first\n" + "unchanged\n".repeat(10) + "last\n";
        remote.pushToMainline(Map.of(path, text));
        List<BuildRequest.TreeChange> changes = new ArrayList<>();
        for (String id : List.of("conflicting", "unrelated", "head")) {
            GitChange change =
                    remote.createBranch(id, Map.of(path, text.replace(id.equals("unrelated") ? "last" : "first", id)));
            changes.add(new BuildRequest.TreeChange(new ChangeId(id), change.toPayload()));
        }

        ApplyResult result = new ChangeApplier(mirror).applyChanges(remote.resolveRevision("main"), changes, 0);

        assertThat(result.failure().message()).isEqualTo("merge conflict in " + path + " with change conflicting");
    }

    private String applyChange(GitChange change) throws IOException {
        ApplyResult result = new ChangeApplier(mirror)
                .applyChanges(
                        remote.resolveRevision("main"),
                        List.of(new BuildRequest.TreeChange(new ChangeId("c1"), change.toPayload())),
                        0);
        assertThat(result.failure()).isNull();
        return result.tip();
    }

    private List<String> listChangedPaths(String commit) throws IOException {
        return mirror.getGit()
                .runCommand("diff", "-z", "--name-only", commit + "~1", commit)
                .splitFields();
    }

    private String formatCommit(String commit, String format) throws IOException {
        return mirror.getGit()
                .runCommand("log", "-1", "--format=" + format, commit)
                .output()
                .strip();
    }
}
