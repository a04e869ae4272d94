package io.mergeq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReconfigurationIT {
    @Test
    void repeatedDisconnectionRestartsACoordinatorWhoseFileIsAlreadyEdited(@TempDir Path directory) throws IOException {
        Path root = directory.resolve("cluster");
        try (ProcessCluster cluster = ProcessCluster.start(
                root,
                "--coordinators=1",
                "--workers=0",
                "--sandbox=none",
                "--build-command=true",
                "--repository=" + new TestRemote(directory).getUrl())) {
            NodeReport before = cluster.listNodes().get(0);
            LocalCluster localCluster = LocalCluster.load(new ClusterDirectory(root));
            localCluster.beginReconfiguration();

            CommandProcess.runMergeq("disconnect", "--data-dir", root).assertSuccess();

            assertThat(cluster.listNodes().get(0).pid()).isNotNull().isNotEqualTo(before.pid());
            assertThat(localCluster.isReconfiguring()).isFalse();
        }
    }
}
