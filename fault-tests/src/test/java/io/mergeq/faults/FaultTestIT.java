package io.mergeq.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.cluster.LocalCluster;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultTestIT {
    @TempDir
    Path directory;

    @Test
    void keepsPromisesUnderRandomFaultsAndDetectsForgedPass() throws IOException {
        CommandResult run = FaultTestProcess.runFaultTest(
                "random", "--seconds=20", "--speedup=60", "--timing-divisor=4", "--data-dir", directory);

        assertThat(run.assertSuccess().standardOutput())
                .containsPattern("P1 +clients +holds")
                .containsPattern("P3 +workers +holds")
                .containsPattern("recovery +faults +holds");
        assertThat(LocalCluster.load(new ClusterDirectory(directory)).listNodes(NodeRole.COORDINATOR))
                .hasSize(3)
                .noneMatch(LocalNode::isRunning);

        Path activityFile = directory.resolve("worker-1/data/activity.jsonl");
        Files.writeString(activityFile, Files.readString(activityFile).replace("\"passed\"", "\"failed\""));
        assertThat(CommandProcess.runMergeq("verify", directory)
                        .assertExitStatus(ExitStatus.NEGATIVE_RESULT)
                        .standardError())
                .contains("P2 is violated");
    }
}
