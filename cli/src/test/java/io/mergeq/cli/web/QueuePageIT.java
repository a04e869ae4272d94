package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ChangeFilter;
import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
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

            checkControlsOfAChangesQueue(
                    browser,
                    cluster.createClient()
                            .forQueue("tools")
                            .listChanges(ChangeFilter.ALL, null, 1)
                            .changes()
                            .get(0)
                            .id());
            checkStates(browser, cluster);
        }
    }

    @Test
    void patternHasOnlyTheViewOfItsControls(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        Path root = directory.resolve("cluster");
        try (Browser browser = new Browser(directory.resolve("profile"));
                ProcessCluster cluster = ProcessCluster.start(
                        root,
                        "--coordinators=1",
                        "--workers=1",
                        "--repository",
                        remote.getUrl(),
                        "--build-command=true")) {
            cluster.runCommand("queue", "add", "release", "--branch=release/*").assertSuccess();
            browser.signIn(ClientConfig.load(root.resolve("client.yaml")));
            browser.waitForText("nav", "Queues");

            browser.driver.executeScript("location.hash = '#/statistics?queue=release'");

            browser.waitForText("[data-key=Controls]", "Queue\nrelease");
            browser.waitForCount("nav a[hidden]", 2);
        }
    }

    private static void checkControlsOfAChangesQueue(Browser browser, String id) {
        browser.openChange(id);
        browser.waitForText("main", "Queue\ntools");
        browser.clickElement("Cluster");
        browser.waitForText("[data-key=Controls]", "Queue\ntools");
        browser.waitForText("[data-key='All queues']", "Budget", "Set budget");
        browser.clickElement("Set budget");
        browser.waitForText("dialog h2", "Set budget of all queues");
        browser.clickElement("Close");
        browser.clickElement("Resume landing");
        browser.waitForText("dialog h2", "Resume landing in queue tools");
        browser.clickSelector("dialog .primary");
        browser.waitForText("[data-key=Controls]", "enabled");
    }

    private static void checkStates(Browser browser, ProcessCluster cluster) {
        LocalTime now = LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MINUTES);
        cluster.runCommand(
                        "freeze",
                        "set",
                        "night",
                        "--queue=tools",
                        "--zone=UTC",
                        "--from=" + now.minusHours(2),
                        "--to=" + now.plusHours(6))
                .assertSuccess();
        cluster.runCommand("queue", "set", "tools", "--max-slots=0").assertSuccess();
        browser.waitForText("main", "Landing is frozen", "max_slots is 0");
        browser.clickElement("Land only urgent changes");
        browser.waitForText("dialog", "The freeze stops urgent changes too");
        browser.enterText("dialog input", "incident\n");
        browser.waitForText("main", "Landing is frozen", "paused landing, except for urgent changes", "Resume landing");

        browser.clickElement("Queues");
        browser.waitForText("#queues", "frozen", "no slots");

        browser.driver.executeScript("location.hash = '#/cluster?queue=absent'");
        browser.waitForText("#connection", "does not exist");
        browser.waitForCount("[data-key=Coordinators]", 0);
    }
}
