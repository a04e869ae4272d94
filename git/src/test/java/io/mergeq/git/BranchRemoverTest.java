package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BranchRemoverTest {
    @Test
    void branchIsDeletedOnlyAtTheExpectedCommit(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory.resolve("remote"));
        String landed = remote.createBranch("first", Map.of("a", "1")).commit();
        String pushed = remote.createBranch("second", landed, Map.of("a", "2")).commit();
        String branch = "\u5206\u652f'$a";
        remote.getRemoteGit()
                .runWithInput("create refs/heads/" + branch + " " + pushed + "\n", "update-ref", "--stdin");
        BranchRemover remover = new BranchRemover(Mirror.open(directory.resolve("mirror"), remote.getUrl()));
        assertThat(remover.deleteBranch(branch, landed)).isFalse();
        assertThat(remote.getRemoteGit().runCommand("for-each-ref").output()).contains(branch);
        assertThat(remover.deleteBranch(branch, pushed)).isTrue();
        assertThat(remote.getRemoteGit().runCommand("for-each-ref").output()).doesNotContain(branch);
    }
}
