package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the statistics of a period and replays it at other budgets, in the page and on the command line, after a restart. */
class StatisticsPageIT {
    private static final String HEADER = """
            {"format":"workload/1","name":"statistics","seed":1,"budget":4,"cancel_delay_s":0,"warmup_s":0}
            """;
    private static final String CHANGE = """
            {"id":"c%d","submit_s":0,"author":"li","targets":["t%d"],"lines_changed":1,"simulation":{"duration_s":20},"queue":"%s"}
            """;

    /** Makes the page's clock run one day ahead. */
    private static final String SKIP_DAY_SCRIPT = """
            const RealDate = Date;
            const getNowMs = () => RealDate.now() + 86400000;
            window.Date = class extends RealDate {
              constructor(...values) { super(...(values.length > 0 ? values : [getNowMs()])); }
              static now = getNowMs;
            };
            """;

    @Test
    void showsAPeriodOfAQueueAndReplaysItAtOtherBudgets(@TempDir Path directory) throws IOException {
        Path workload = Files.writeString(
                directory.resolve("workload.jsonl"),
                IntStream.range(0, 27)
                        .mapToObj(index -> CHANGE.formatted(index, index, index < 24 ? "default" : "tools"))
                        .collect(Collectors.joining("", HEADER, "")));
        try (Browser browser = new Browser(directory.resolve("profile"));
                ProcessCluster cluster = ProcessCluster.start(
                        directory.resolve("cluster"), "--coordinators=1", "--workers=1", "--budget=4")) {
            assertThat(cluster.runCommand("budget", "2", "--dry-run")
                            .assertExitStatus(1)
                            .standardError())
                    .contains("no change became final in the period");
            cluster.runCommand("replay", workload, "--speedup=100").assertSuccess();
            cluster.killAllNodes();
            cluster.restartStoppedNodes();

            checkCommands(cluster);
            // In this time zone it is about noon, so the day does not change during the test.
            int offsetHours = OffsetDateTime.now(ZoneOffset.UTC).getHour() - 12;
            browser.driver.executeCdpCommand(
                    "Emulation.setTimezoneOverride", Map.of("timezoneId", "Etc/GMT%+d".formatted(offsetHours)));
            browser.signIn(ClientConfig.load(directory.resolve("cluster/client.yaml")));
            checkReplay(browser);
            checkPeriods(browser);
        }
    }

    private static void checkCommands(ProcessCluster cluster) {
        assertThat(cluster.runCommand("budget", "1", "8", "--dry-run", "--since=7d")
                        .assertSuccess()
                        .standardOutput())
                .contains("27 landed changes")
                .containsPattern("4 +recorded .*\n1 +replayed .*\n4 +replayed .*\n8 +replayed ");
        assertThat(cluster.runCommand("budget", "2", "--since=7d")
                        .assertExitStatus(2)
                        .standardError())
                .contains("need --dry-run");
        assertThat(cluster.runCommand("budget", "0", "--dry-run")
                        .assertExitStatus(2)
                        .standardError())
                .contains("between 1 and");
        assertThat(cluster.createClient().getQueueSummary().budget()).isEqualTo(4);
        assertThat(cluster.runCommand("statistics", "--since=1d")
                        .assertSuccess()
                        .standardOutput())
                .contains("what more slots shorten");
    }

    private static void checkReplay(Browser browser) {
        browser.clickElement("Other periods and budgets");
        browser.waitForText("#statistics", "of 24 final changes", "went to builds that started late");
        browser.enterText("[aria-label=Budgets]", "<b>2\n");
        browser.waitForText("#what-if .failed", "must be 1 to 6 integers", "<b>2");
        browser.enterText("[aria-label=Budgets]", "2, 8\n");
        browser.waitForText(
                "#what-if", "4 recorded", "2 replayed", "4 replayed", "8 replayed", "Only 27 changes landed");

        browser.setViewportWidth(375);
        browser.driver.navigate().refresh();
        browser.waitForCount("#what-if [aria-label='Latency by budget'] .p99 .mark", 3);
        browser.waitForCount("#what-if [aria-label='Build minutes by budget'] .reference", 1);
        browser.waitForCount("#what-if progress", 0);
        browser.assertReadable();
    }

    private static void checkPeriods(Browser browser) {
        browser.clickSelector("#period option[value=yesterday]");
        browser.waitForText("#statistics", "No change landed in this period");
        browser.clickSelector("#period option[value=days]");
        browser.clickElement("Show");
        browser.waitForText("#statistics", "of 24 final changes");
        browser.assertReadable();

        browser.driver.executeScript(SKIP_DAY_SCRIPT);
        browser.clickSelector("#period option[value='1h']");
        browser.waitForText("#statistics", "of 0 final changes");
        browser.clickSelector("#period option[value=yesterday]");
        browser.waitForText("#statistics", "of 24 final changes");
        browser.clickSelector("#queue-selector option[value=tools]");
        browser.waitForText("main", "Statistics of tools", "of 3 final changes");
    }
}
