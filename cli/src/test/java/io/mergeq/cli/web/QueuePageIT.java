package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays a workload with two queues, and drives the list of queues and the selector. */
class QueuePageIT {
    private static final String HEADER = """
            {"format":"workload/1","name":"queues","seed":1,"budget":800,"cancel_delay_s":30,"warmup_s":0}
            """;
    private static final String CHANGE = """
            {"id":"%s","submit_s":%d,"author":"li","targets":["%s"],"lines_changed":1,"simulation":{"duration_s":10}%s}
            """;

    @Test
    void showsAndPausesOneOfSeveralQueues(@TempDir Path directory) throws IOException {
        Path workload = Files.writeString(
                directory.resolve("workload.jsonl"),
                HEADER
                        + CHANGE.formatted("first", 0, "a", "")
                        + CHANGE.formatted("second", 1, "b", ",\"queue\":\"tools\"")
                        + CHANGE.formatted("third", 2, "b", ",\"queue\":\"tools\",\"priority\":\"low\""));
        try (Browser browser = new Browser(directory.resolve("profile"));
                ProcessCluster cluster =
                        ProcessCluster.start(directory.resolve("cluster"), "--coordinators=1", "--workers=1")) {
            cluster.runCommand("replay", workload, "--speedup=100").assertSuccess();
            browser.signIn(ClientConfig.load(directory.resolve("cluster/client.yaml")));
            browser.waitForText("#changes", "first");
            browser.waitForCount("#changes tbody tr", 1);

            browser.waitForText("nav", "Queues");
            browser.clickElement("Queues");
            browser.waitForCount("#queues tbody tr", 2);
            browser.enterText("main input", "TOO");
            browser.waitForCount("#queues tbody tr", 1);
            browser.clickElement("tools");
            browser.waitForText("#changes", "second", "third");
            browser.enterText("main input", "third");
            browser.waitForCount("#changes tbody tr", 1);
            browser.clickSelector("#changes a");
            browser.waitForText("main", "Queue\ntools", "low priority");

            browser.clickElement("tools");
            browser.waitForText("#changes", "second");
            browser.clickElement("Cluster");
            browser.waitForText("dl", "Queue\ntools");
            browser.applyAction("Pause landing", "freeze");
            browser.waitForText(".banner", "freeze");
            assertThat(cluster.createClient().getQueueSummary().landingPause()).isNull();

            browser.clickSelector("#queue-selector option[value=default]");
            browser.waitForText("dl", "Queue\ndefault", "enabled");
        }
    }
}
