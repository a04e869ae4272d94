package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BranchDetail;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ChangeDetail;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.git.submission.CommitPins;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RequiresSandbox
class BranchSubmissionIT {
    @TempDir
    Path directory;

    @Test
    void submitsBranchesThroughEveryCoordinator() throws IOException {
        TestRemote remote = new TestRemote(directory);
        remote.pushToMainline(Map.of("graph", "{format: mergeq-targets/1, targets: [{name: lib, paths: [lib]}]}"));
        String commit = remote.createBranch("slow", Map.of("lib/slow", "1")).commit();
        remote.createBranch("conflict", Map.of("lib/slow", "2"));
        List<String> branches =
                IntStream.range(0, 9).mapToObj(index -> "branch-" + index).toList();
        for (String branch : branches) {
            remote.createBranch(branch, Map.of(branch, "1"));
        }
        // The analysis of the first branch takes longer than a coordinator holds one request.
        String targetCommand = "if [ -e lib/slow ] && mkdir ~/delayed; then sleep 3; fi; cat graph";

        try (ProcessCluster cluster = ProcessCluster.start(
                directory.resolve("cluster"),
                "--workers=1",
                "--repository",
                remote.getUrl(),
                "--build-command=true",
                "--target-command",
                targetCommand)) {
            ChangeDetail landed = cluster.runCommand("submit", "--ref=slow", "--id=slow", "--wait", "--json")
                    .assertSuccess()
                    .parseJson(ChangeDetail.class);
            assertThat(landed.targets()).containsExactly("lib");
            assertThat(landed.branch()).isEqualTo(new BranchDetail("slow", commit, null, null, null));
            assertThat(cluster.runCommand("submit", "--ref=conflict", "--wait")
                            .assertExitStatus(ExitStatus.NEGATIVE_RESULT)
                            .standardOutput())
                    .contains("merge conflict in lib/slow");
            assertThat(cluster.runCommand("submit", "--ref=missing")
                            .assertExitStatus(ExitStatus.USAGE_ERROR)
                            .standardError())
                    .contains("'missing' does not exist");
            assertThat(cluster.runCommand("submit", "--targets=lib")
                            .assertExitStatus(ExitStatus.USAGE_ERROR)
                            .standardError())
                    .contains("--ref");

            branches.parallelStream()
                    .forEach(branch -> cluster.createClient().submitBranch(new BranchSubmitRequest(branch, branch)));
            assertThat(cluster.runCommand("status", "branch-0").standardOutput())
                    .contains("has the path 'branch-0'");

            cluster.killNode(cluster.findLeader());
            remote.getRemoteGit().runCommand("branch", "-D", "slow");
            assertThat(cluster.createClient()
                            .submitBranch(new BranchSubmitRequest("slow", "slow"))
                            .id())
                    .isEqualTo("slow");
            ProcessCluster.waitUntil(
                    "every landing", () -> remote.listLandedChangeIds().containsAll(branches));
            ProcessCluster.waitUntil(
                    "the deletion of every pin",
                    () -> remote.getRemoteGit()
                            .runCommand("for-each-ref", CommitPins.PREFIX)
                            .output()
                            .isEmpty());
            assertThat(remote.listLandedChangeIds()).hasSize(10).containsAll(branches);
            assertThat(cluster.runCommand("verify").assertSuccess().standardOutput())
                    .containsPattern("P2 +workers +holds");
        }
    }
}
