package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RequiresSandbox
class RevertPageIT {
    @Test
    void administratorRevertsALandedChangeOnce(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        remote.createBranch("slow", Map.of("slow", "the slow code"));
        Path root = directory.resolve("cluster");
        try (Browser browser = new Browser(directory.resolve("profile"));
                ProcessCluster cluster = ProcessCluster.start(
                        root,
                        "--coordinators=1",
                        "--workers=1",
                        "--repository",
                        remote.getUrl(),
                        "--build-command=true")) {
            cluster.runCommand("submit", "--ref=slow", "--id=slow", "--wait").assertSuccess();
            browser.signIn(ClientConfig.load(root.resolve("client.yaml")));
            browser.openChange("slow");

            browser.applyAction("Revert", "<b>too slow");

            browser.waitForText("main .toolbar", "landed", "Revert \"Change slow\"");
            assertThat(remote.getRemoteGit()
                            .runCommand("show", "--name-status", "main")
                            .output())
                    .contains("<b>too slow", "D\tslow");
            browser.openChange("slow");
            browser.clickElement("Revert");
            browser.clickSelector("dialog .primary");
            browser.waitForText("dialog .error", "is already reverted by change revert-");
        }
    }
}
