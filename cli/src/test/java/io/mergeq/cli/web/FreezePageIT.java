package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Timed pauses and freeze windows on real processes, through the page and the command line. */
class FreezePageIT {
    private static final String ZONE = "Asia/Kolkata";

    @AutoClose
    private static ProcessCluster cluster;

    @AutoClose
    private static Browser browser;

    private static ClientConfig config;
    private static QueueClient client;

    @BeforeAll
    static void startClusterAndBrowser(@TempDir Path directory) {
        browser = new Browser(directory.resolve("profile"));
        browser.driver.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", "Europe/Berlin"));
        cluster = ProcessCluster.start(directory.resolve("cluster"), "--coordinators=1", "--workers=1");
        config = ClientConfig.load(directory.resolve("cluster/client.yaml"));
        client = cluster.createClient();
    }

    @BeforeEach
    void signIn() {
        browser.signIn(config);
        browser.clickElement("Cluster");
    }

    @Test
    void windowHoldsAcrossARestartAndAResumeUntilItIsLifted() {
        LocalTime now = LocalTime.now(ZoneId.of(ZONE)).truncatedTo(ChronoUnit.MINUTES);
        browser.clickElement("Set freeze window");
        browser.enterText("dialog input", "<b>release");
        browser.enterText("[name=from]", now.minusHours(2).toString());
        browser.enterText("[name=zone]", ZONE);
        browser.enterText("[name=to]", "5pm\n");
        browser.waitForText("dialog .error", "to must be a 24-hour time");
        browser.enterText("[name=to]", now.plusHours(6) + "\n");
        browser.waitForText("[data-key='Freeze windows']", "<b>release", ZONE, "in effect until");
        browser.setViewportWidth(360);
        browser.assertReadable();
        browser.setViewportWidth(1400);

        cluster.killAllNodes();
        cluster.restartStoppedNodes();
        Changes.submitChange(client, "ordinary", "a", 0.01);
        Changes.submitChange(client, "fix", "b", 0.01);
        client.getControls().setChangeUrgent("fix", true);
        waitForPass("ordinary");
        waitForPass("fix");
        String end = now.plusHours(6) + " IST";
        assertThat(cluster.runCommand("resume").assertSuccess().standardError())
                .contains("stays frozen until", end, "freeze lift");
        assertThat(cluster.runCommand("explain", "fix").standardOutput())
                .contains("Landing is frozen until", end, "can run 'mergeq freeze lift --only-urgent'");
        assertThat(cluster.runCommand("freeze", "list").standardOutput()).contains("in effect until", end);
        assertThat(client.getQueueSummary().pendingCount()).isEqualTo(2);

        signIn();
        browser.waitForText(".banner", "Landing is frozen until", "<b>release");
        browser.clickElement("Lift freeze");
        browser.clickSelector("[name=only_urgent]");
        browser.clickSelector("dialog .primary");
        assertThat(Changes.waitForFinalState(client, "fix")).isEqualTo(ChangeState.LANDED);
        browser.waitForText("main", "lifted for urgent changes until", "Lifted the freeze for urgent changes");
        assertThat(client.getChange("ordinary").state()).isEqualTo(ChangeState.PENDING);

        browser.applyAction("Remove", null);
        assertThat(Changes.waitForFinalState(client, "ordinary")).isEqualTo(ChangeState.LANDED);
    }

    @Test
    void pauseTakesOnlyAnUnambiguousFutureEnd() {
        browser.clickElement("Pause landing");
        browser.enterText("dialog input", "release");
        submitEndTime("2025-03-30T02:30");
        browser.waitForText("dialog .error", "does not exist in Europe/Berlin");
        submitEndTime("2025-10-26T02:30");
        browser.waitForText("dialog .error", "occurs twice");
        submitEndTime("2025-01-01T12:00");
        browser.waitForText("dialog .error", "must be in the future");
        submitEndTime("2090-01-01T12:00");
        browser.waitForText(".banner", "until", "2090");
        assertThat(client.getQueueSummary().landingPause().untilMs())
                .isEqualTo(Instant.parse("2090-01-01T11:00:00Z").toEpochMilli());

        assertThat(cluster.runCommand("pause", "--until=17:00")
                        .assertExitStatus(ExitStatus.USAGE_ERROR)
                        .standardError())
                .contains("--zone");
        ProcessCluster.waitUntil(
                "an accepted short pause",
                () -> cluster.runCommand("pause", "--until=5s").exitStatus() == 0);
        browser.waitForText("main", "(schedule)", "Resumed landing");
        browser.waitForText("dl", "enabled");
    }

    private static void submitEndTime(String localTime) {
        browser.driver.executeScript("document.querySelector('[name=until]').value = arguments[0]", localTime);
        browser.clickSelector("dialog .primary");
    }

    private static void waitForPass(String id) {
        ProcessCluster.waitUntil(
                "a passed build of " + id,
                () -> client.getChange(id).builds().stream()
                        .anyMatch(build -> build.result() == BuildDetail.Result.PASSED));
    }
}
