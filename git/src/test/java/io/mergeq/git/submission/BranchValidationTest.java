package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.git.Git;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the refs, messages and remotes that a submission must refuse or treat as data. */
class BranchValidationTest {
    private final TestQueue queue;
    private final TestRemote remote;

    BranchValidationTest(@TempDir Path directory) throws IOException {
        queue = new TestQueue(directory);
        remote = queue.remote;
    }

    @Test
    void refusesRefThatCannotBecomeChange() throws IOException {
        Git git = remote.getRemoteGit();
        String tree = remote.resolveRevision("main^{tree}");
        git.runCommand(
                "update-ref",
                "refs/heads/unrelated",
                git.runCommand(
                                "-c",
                                "user.name=Ada",
                                "-c",
                                "user.email=ada@example.com",
                                "commit-tree",
                                "-m",
                                "root",
                                tree)
                        .getFirstLine());
        git.runCommand("update-ref", "refs/tags/tree", tree);
        remote.createBranch("a", Map.of("a", "1"));
        remote.installHook("pre-receive", "echo no custom refs >&2; exit 1");

        Map.of(
                        "missing",
                        "does not exist",
                        "unrelated",
                        "no commit in common",
                        "refs/tags/tree",
                        "does not name a commit",
                        "a",
                        "no custom refs")
                .forEach((ref, message) -> assertThatThrownBy(() -> queue.submitRef("id", ref))
                        .isInstanceOf(InvalidBranchException.class)
                        .hasMessageContaining(message));
        assertThat(queue.readSubmissionLog(null).nextSequence()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--upload-pack=false", "功能/修复", "it's\"quoted\"$(true);`a`", "HEAD"})
    void treatsRefNameAsData(String name) throws IOException {
        String commit = remote.createBranch("source", Map.of("a", "1")).commit();
        remote.getRemoteGit()
                .runWithInput("create refs/heads/" + name + "\0" + commit + "\0", "update-ref", "-z", "--stdin");

        assertThat(queue.submitBranch(name).change().commit()).isEqualTo(commit);
        assertThat(queue.landChange(name)).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--amend 'a' \"b\" %s $(true)", "修复 🙂"})
    void treatsMessageAsData(String subject) throws IOException {
        remote.writeFiles(Map.of("a", "1"));
        remote.commitAndPush("a", subject + "\n\nMergeq-Change-Id: other");

        assertThat(queue.submitBranch("a").spec().title()).isEqualTo(subject);
    }

    @Test
    void refusesRemoteWithoutAtomicPushes() throws IOException {
        remote.createBranch("a", Map.of("a", "1"));
        remote.getRemoteGit().runCommand("config", "receive.advertiseAtomic", "false");

        assertThatThrownBy(() -> queue.submitRef("a", "a")).hasMessageContaining("does not support atomic pushes");
    }
}
