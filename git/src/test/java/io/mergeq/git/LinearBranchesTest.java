package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinearBranchesTest {
    @Test
    void agreesWithGitAndOmitsLandedAndMergedBranches(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        Git git = remote.getRemoteGit();
        GitChange old = remote.createBranch("old", Map.of("old", "1"));
        GitChange landed = new GitChange("landed", remote.pushToMainline(Map.of("landed", "1")), old.baseCommits());
        remote.createBranch("partly-landed", Map.of("first", "1"));
        GitChange partlyLanded = new GitChange(
                "partly-landed",
                remote.createBranch("partly-landed", "partly-landed", Map.of("second", "1"))
                        .commit(),
                old.baseCommits());
        remote.createBranch("parent", Map.of("parent", "1"));
        GitChange child = remote.createBranch("child", "parent", Map.of("child", "1"));
        String mainline = remote.pushToMainline(Map.of("tip", "1"));
        remote.createBranch("merged", landed.commit(), Map.of("merged", "1"));
        remote.getCloneGit().runCommand("merge", "--no-edit", mainline);
        GitChange merged =
                new GitChange("merged", remote.commitAndPush("merged", "After the merge"), List.of(mainline));

        Map<GitChange, List<SquashedMessage.SourceCommit>> branches =
                LinearBranches.readBranches(git, mainline, List.of(old, landed, partlyLanded, child, merged));

        assertThat(branches).containsOnlyKeys(old, partlyLanded, child);
        for (GitChange change : branches.keySet()) {
            String base = change.baseCommits().get(0);
            assertThat(branches.get(change))
                    .isEqualTo(SquashedMessage.readCommits(git, List.of(change.commit(), "--not", mainline, base)));
            assertThat(git.runCommand("merge-base", "--all", change.commit(), mainline, base)
                            .output()
                            .lines())
                    .containsExactly(branches.get(change).get(0).parents());
        }
    }
}
