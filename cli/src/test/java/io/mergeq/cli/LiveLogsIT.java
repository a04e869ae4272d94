package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildLog;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log of a running build, on a cluster of processes. */
@RequiresSandbox
class LiveLogsIT {
    @TempDir
    Path directory;

    @Test
    void everyCoordinatorServesTheRunningLogAndFollowingSurvivesAFailover() throws IOException {
        TestRemote remote = new TestRemote(directory);
        remote.createBranch("change", Map.of("file", "text\n"));
        Path signals = Files.createDirectory(directory.resolve("signals"));
        Path followedFile = Files.createFile(directory.resolve("followed"));
        Path clientFile = directory.resolve("cluster/client.yaml");
        String command = "echo first; until [ -e '%s/release' ]; do sleep 0.1; done; echo second".formatted(signals);
        try (ProcessCluster cluster = ProcessCluster.start(
                directory.resolve("cluster"),
                "--workers=1",
                "--budget=1",
                "--repository=" + remote.getUrl(),
                "--build-command=" + command,
                "--sandbox-read=" + signals)) {
            cluster.runCommand("submit", "--id=change", "--ref=change").assertSuccess();
            CommandProcess follower = CommandProcess.startProgram(
                    Map.of("MERGEQ_CONFIG", clientFile.toString()),
                    "sh",
                    "-c",
                    "exec \"$0\" logs change --follow >\"$1\"",
                    System.getProperty("mergeq.launcher"),
                    followedFile);
            try (follower) {
                ProcessCluster.waitUntil(
                        "the first line", () -> Files.readString(followedFile).endsWith("first\n"));
                ClientConfig config = ClientConfig.load(clientFile);
                for (URI url : config.urls()) {
                    QueueClient client = new QueueClient(new ClientConfig(List.of(url), config.token(), config.tls()));
                    ProcessCluster.waitUntil(
                            "the log at " + url,
                            () -> client.getBuildLog("b1").text().endsWith("first\n"));
                    long offset = client.getBuildLog("b1").nextOffset();
                    assertThat(client.getBuildLog("b1", offset)).isEqualTo(new BuildLog("b1", "", offset, false));
                }

                assertThat(cluster.runCommand("logs", "change").assertSuccess().standardError())
                        .contains("is incomplete");

                cluster.killNode(cluster.findLeader());
                Files.createFile(signals.resolve("release"));

                follower.waitForResult().assertSuccess();
            }
            assertThat(Files.readString(followedFile))
                    .endsWith("\nfirst\nsecond\nmergeq: passed\n")
                    .isEqualTo(cluster.createClient().getBuildLog("b1").text());
        }
    }

    @Test
    void theLogOfABuildWithJobsIsThatOfTheDecidingJob() throws IOException {
        TestRemote remote = new TestRemote(directory);
        Path signals = Files.createDirectory(directory.resolve("signals"));
        remote.pushToMainline(Map.of(".mergeq/jobs.yaml", """
            format: mergeq-jobs/1
            jobs:
              - {name: lint, command: echo output of lint}
              - name: test
                command: until [ -e '%s/release' ]; do sleep 0.1; done; echo output of test; [ ! -e defect ]
            """.formatted(signals)));
        remote.createBranch("change", Map.of("defect", ""));
        try (ProcessCluster cluster = ProcessCluster.start(
                directory.resolve("cluster"),
                "--coordinators=1",
                "--workers=1",
                "--budget=2",
                "--repository=" + remote.getUrl(),
                "--build-command=true",
                "--sandbox-read=" + signals)) {
            QueueClient client = cluster.createClient();
            cluster.runCommand("submit", "--id=change", "--ref=change").assertSuccess();
            ProcessCluster.waitUntil(
                    "the log of lint",
                    () -> cluster.runCommand("logs", "change", "--job=lint")
                            .standardOutput()
                            .endsWith("mergeq: passed\n"));

            assertThat(client.getBuildLog("b1")).isEqualTo(new BuildLog("b1", "", 0, false));

            Files.createFile(signals.resolve("release"));
            ProcessCluster.waitUntil(
                    "the verdict", () -> client.getChange("change").verdict() != null);
            String build = client.getChange("change").verdict().build();
            ProcessCluster.waitUntil(
                    "the log of the build",
                    () -> cluster.runCommand("logs", "--build", build)
                            .standardOutput()
                            .contains("output of test\nmergeq: failed"));
        }
    }
}
