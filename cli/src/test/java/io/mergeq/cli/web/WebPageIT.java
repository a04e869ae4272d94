package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ChangeState;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.ProcessCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.logging.LogType;

/** Drives the page of a running cluster in Chromium. */
class WebPageIT {
    private static final String MARKUP_TITLE = "<img src=x onerror=alert(1)>";
    private static final String MARKUP_AUTHOR = "<script>alert(2)</script>";
    private static final String MARKUP_ID = "team/<b>a+b & 5%#?";

    @AutoClose
    private static ProcessCluster cluster;

    @AutoClose
    private static Browser browser;

    private static QueueClient client;
    private static String signInUrl;

    @BeforeAll
    static void startClusterAndBrowser(@TempDir Path directory) {
        browser = new Browser(directory.resolve("profile"));
        cluster = ProcessCluster.start(directory.resolve("cluster"), "--coordinators", 1, "--workers", 1);
        client = cluster.createClient();
        signInUrl = cluster.runCommand("web").assertSuccess().standardOutput().strip();
        Changes.assertChangeLands(client, "first");
    }

    @BeforeEach
    void signIn() {
        browser.driver.get("about:blank");
        // Reading the log discards the entries of earlier tests.
        browser.driver.manage().logs().get(LogType.BROWSER);
        browser.driver.get(signInUrl);
        browser.waitForText("#changes", "first");
    }

    @Test
    void findsAndExplainsAChangeWithItsMarkupAsText() {
        Changes.submitChange(client, "blocker", "<b>target", 3_600);
        client.submitChange(new SubmitRequest(
                MARKUP_ID,
                MARKUP_AUTHOR,
                MARKUP_TITLE,
                List.of("<b>target"),
                1,
                null,
                SimulationSpec.of(0.01, 0, List.of())));
        browser.waitForText("main", MARKUP_TITLE, MARKUP_AUTHOR, "<b>target");
        browser.waitForCount("main :is(img, script, b)", 0);

        browser.enterText("[type=search]", "ONERROR");
        browser.waitForCount("#changes tbody tr", 1);
        browser.clickElement(MARKUP_ID);
        browser.waitForText("main", MARKUP_TITLE, MARKUP_AUTHOR, "It waits for 1 unresolved dependency");
        browser.waitForText("[aria-label='Dependency graph']", "blocker");
        browser.waitForText("[aria-label='Build timeline']", "speculative");
        browser.waitForCount("main :is(img, script, b)", 0);
        assertThat(cluster.runCommand("explain", MARKUP_ID).assertSuccess().standardOutput())
                .contains("lands in about", "Chance to land")
                .containsPattern("blocker +<b>target +running");

        browser.applyAction("Mark urgent", null);
        browser.waitForCount(".badge.urgent", 1);
        browser.applyAction("Cancel change", null);
        browser.waitForText(".banner", "Cancelled");
        assertThat(client.getChange(MARKUP_ID).state()).isEqualTo(ChangeState.CANCELLED);
        assertThat(browser.driver.manage().logs().get(LogType.BROWSER)).isEmpty();
    }

    @Test
    void explainsAFailure() {
        client.submitChange(new SubmitRequest(
                "defective",
                null,
                null,
                List.of("//broken"),
                1,
                null,
                SimulationSpec.of(0.01, 0, List.of(Defect.of("//broken")))));

        browser.driver.get(
                cluster.runCommand("web", "defective").standardOutput().strip());

        browser.waitForText("dl", "Deciding build", "Failed target\n//broken");
        assertThat(cluster.runCommand("explain", "defective").standardOutput())
                .containsPattern("Failed target +//broken");
    }

    @Test
    void appliesAndListsControls() {
        browser.clickElement("Cluster");
        browser.waitForText("main", "leader", "healthy");

        browser.applyAction("Pause landing", MARKUP_TITLE);
        browser.waitForText(".banner", MARKUP_TITLE);
        browser.applyAction("Resume landing", null);
        browser.applyAction("Set budget", "77");
        browser.applyAction("Drain", null);
        browser.applyAction("Undrain", null);

        browser.waitForText("main", "Resumed landing", "Set the budget to 77", "Drained worker", "Undrained worker");
        assertThat(client.getQueueSummary().budget()).isEqualTo(77);
        assertThat(browser.driver.manage().logs().get(LogType.BROWSER)).isEmpty();
    }

    @Test
    void signsInOnlyWithAValidToken() {
        assertThat(browser.driver.getCurrentUrl()).doesNotContain("token");
        browser.clickElement("Sign out");

        browser.enterText("[type=password]", "invalid\n");
        browser.waitForText(".error", "belongs to no user");

        browser.enterText("[type=password]", signInUrl.substring(signInUrl.indexOf('=') + 1) + "\n");
        browser.waitForText("#changes", "first");
    }

    @Test
    void reportsAnUnreachableCoordinatorAndKeepsStatisticsAcrossItsRestart() {
        cluster.killNode(cluster.findLeader());
        browser.waitForText("#connection", "unreachable");

        cluster.restartStoppedNodes();

        browser.waitForCount("#connection[hidden]", 1);
        browser.waitForCount("[aria-label='Latency percentiles'] .p99 circle", 1);
        assertThat(cluster.runCommand("statistics").standardOutput()).containsPattern("overall +1 ");
    }
}
