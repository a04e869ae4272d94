package io.mergeq.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.git.Git;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.Verification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GitLoadIT {
    private static final String WORKLOAD = """
            {"format":"workload/1","name":"example","seed":1,"budget":4,"cancel_delay_s":0,"warmup_s":0}
            {"id":"a","submit_s":0,"author":"li","targets":["api"],"lines_changed":2,"simulation":{"duration_s":1}}
            {"id":"b","submit_s":0,"author":"wu","targets":["web"],"lines_changed":9,"simulation":{"duration_s":1,"defects":[{"target":"web"}]}}
            {"id":"c","submit_s":0,"author":"li","targets":["api","web"],"lines_changed":2,"parent":"a","simulation":{"duration_s":1}}
            """;

    @Test
    void landsTheBranchesWithoutADefect(@TempDir Path directory) throws IOException {
        Path workload = Files.writeString(directory.resolve("workload.jsonl"), WORKLOAD);
        Path remote = directory.resolve("remote.git");
        Path root = directory.resolve("cluster");
        FaultTestProcess.runFaultTest("git-repository", remote, workload, "--files", 10, "--commits", 20)
                .assertSuccess();
        try (ProcessCluster unused = ProcessCluster.start(
                root, "--repository", remote, "--build-command=bash build.sh 10", "--sandbox=none", "--workers=2")) {
            Verification verification = FaultTestProcess.runFaultTest(
                            "git-load",
                            remote,
                            workload,
                            root.resolve("records"),
                            "--config",
                            root.resolve("client.yaml"),
                            "--json")
                    .assertSuccess()
                    .parseJson(Verification.class);

            assertThat(verification.checks())
                    .filteredOn(check -> check.status() == CheckResult.Status.HOLDS)
                    .extracting(CheckResult::promise)
                    .contains("requests", "commits", "files", "defects");
            assertThat(new Git(remote)
                            .runCommand("log", "-2", "--format=%s", "main")
                            .output())
                    .isEqualTo("Apply c\nApply a\n");
            CommandProcess.runMergeq("verify", root).assertSuccess();
        }
    }
}
