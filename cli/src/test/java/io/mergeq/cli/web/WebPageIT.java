package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ChangeState;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.WindowType;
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
    private static ClientConfig config;
    private static ClientConfig submitterConfig;

    @BeforeAll
    static void startClusterAndBrowser(@TempDir Path directory) {
        browser = new Browser(directory.resolve("profile"));
        cluster = ProcessCluster.start(directory.resolve("cluster"), "--coordinators", 1, "--workers", 1);
        client = cluster.createClient();
        cluster.runCommand("cluster", "add-user", "mei", "--data-dir", directory.resolve("cluster"))
                .assertSuccess();
        config = ClientConfig.load(directory.resolve("cluster/client.yaml"));
        submitterConfig = ClientConfig.load(directory.resolve("cluster/users/mei/client.yaml"));
        Changes.assertChangeLands(client, "first");
    }

    @BeforeEach
    void signIn() {
        browser.signIn(config);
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

        // Otherwise the urgent change would overtake its blocker and land.
        client.getControls().setChangeUrgent("blocker", true);
        browser.applyAction("Mark urgent", null);
        browser.waitForCount(".badge.urgent", 1);
        browser.applyAction("Cancel change", null);
        browser.waitForText(".banner", "Cancelled");
        assertThat(client.getChange(MARKUP_ID).state()).isEqualTo(ChangeState.CANCELLED);
        assertThat(browser.driver.manage().logs().get(LogType.BROWSER)).isEmpty();
    }

    @Test
    void namesTheStackedChangesBeforeACancellationAndFocusesClose() {
        Changes.submitChange(client, "base", "//stack", 3_600);
        client.submitChange(new SubmitRequest(
                "child", null, null, List.of("//stack"), 1, "base", SimulationSpec.of(3_600, 0, List.of())));
        client.submitChange(new SubmitRequest(
                "grandchild", null, null, List.of("//stack"), 1, "child", SimulationSpec.of(3_600, 0, List.of())));

        browser.clickElement("base");
        browser.clickElement("Cancel change");

        browser.waitForText("dialog", "will fail", "child, grandchild");
        browser.waitForFocus("Close");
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
    void findsAFinalChangeByItsTargetAndByPartOfItsAuthor() {
        client.submitChange(new SubmitRequest(
                "archived",
                "Alice Wu <alice@example.com>",
                null,
                List.of("//search:final"),
                1,
                null,
                SimulationSpec.of(3_600, 0, List.of())));
        client.cancelChange("archived");

        for (String query : List.of("search:final", "alice")) {
            browser.enterText("[aria-label=Search]", "no such change");
            browser.waitForCount("#changes tbody tr", 0);
            browser.enterText("[aria-label=Search]", query);
            browser.waitForCount("#changes tbody tr", 1);
            browser.waitForText("#changes", "archived");
        }
        assertThat(cluster.runCommand("list", "--state=cancelled", "--author=alice")
                        .assertSuccess()
                        .standardOutput())
                .contains("archived");
    }

    @Test
    void appliesAndListsControls() {
        browser.clickElement("Cluster");
        browser.waitForText("main", "leader", "healthy");

        browser.applyAction("Pause landing", MARKUP_TITLE);
        browser.waitForText(".banner", MARKUP_TITLE);
        browser.applyAction("Land only urgent changes", "narrower");
        browser.waitForText(".banner", "except for urgent changes");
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
        assertThat(browser.driver.getCurrentUrl()).doesNotContain("sign-in");
        Object session = browser.driver.executeScript("return localStorage.getItem('mergeq.token')");
        browser.clickElement("Sign out");
        ProcessCluster.waitUntil(
                "the refusal of the session's copy",
                () -> Long.valueOf(401)
                        .equals(browser.driver.executeScript(
                                "return fetch('v1/user', {headers: {Authorization: 'Bearer ' + arguments[0]}}).then(r => r.status)",
                                session)));

        browser.enterText("[type=password]", "invalid\n");
        browser.waitForText(".error", "belongs to no user");

        browser.driver.executeScript(
                "document.querySelector('.error').textContent = ''; document.querySelector('input').value = 'x'.repeat(20000)");
        browser.clickElement("Sign in");
        browser.waitForText(".error", "belongs to no user");
        browser.driver.navigate().refresh();

        browser.enterText("[type=password]", config.token().value() + "\n");
        browser.waitForText("#changes", "first");
        assertThat(browser.driver.executeScript("return JSON.stringify(localStorage)"))
                .asString()
                .doesNotContain(config.token().value());
    }

    @Test
    void acceptsASignInLinkOnlyOnce() {
        String link = cluster.runCommand("web").assertSuccess().standardOutput().strip();
        assertThat(link).doesNotContain(config.token().value());
        browser.clickElement("Sign out");
        browser.driver.get(link);
        browser.clickElement("Sign out");

        browser.driver.get(link);

        browser.waitForText("#notifications", "already used");
        browser.waitForCount("[type=password]", 1);
    }

    @Test
    void followsASignInFromAnotherTab() {
        browser.clickElement("Cluster");
        browser.clickElement("Set budget");
        String firstTab = browser.driver.getWindowHandle();

        browser.driver.switchTo().newWindow(WindowType.TAB);
        browser.signIn(submitterConfig);
        browser.driver.close();
        browser.driver.switchTo().window(firstTab);

        browser.waitForText("#user", "mei");
        browser.waitForText("main", "Only administrators");
        browser.waitForCount("dialog", 0);
    }

    @Test
    void filtersByTargetInTheUrlAndKeepsTheFocusedRow() {
        Changes.submitChange(client, "row-1", "//rows", 3_600);
        Changes.submitChange(client, "row-2", "//rows", 3_600);
        Changes.submitChange(client, "row-3", "//rows", 3_600);
        Changes.submitChange(client, "row-4", "//rows:other", 3_600);

        browser.clickElement("//rows");
        browser.waitForCount("#changes tbody tr", 3);
        browser.enterText("[aria-label=Search]", "row-");
        browser.clickSelector("option[value=pending]");
        ProcessCluster.waitUntil(
                "the query in the URL", () -> browser.driver.getCurrentUrl().contains("query=row-"));
        browser.driver.navigate().refresh();
        browser.waitForCount("#changes tbody tr", 3);

        browser.focusElement("#changes a[href$='row-2']");
        client.cancelChange("row-1");
        browser.waitForCount("#changes tbody tr", 2);
        browser.waitForFocus("row-2");
    }

    @ParameterizedTest
    @ValueSource(ints = {390, 1_280})
    void showsLongNamesInFullAndChartsAtAReadableSize(int width) {
        String target = "//services/payments/ledger/reconciliation/internal/storage:integration_test_" + width;
        String idPrefix = "feature/payments/reconcile-the-ledger-with-the-bank-statement-" + width;
        Changes.submitChange(client, idPrefix + "-a", target, 3_600);
        Changes.submitChange(client, idPrefix + "-b", target, 3_600);
        client.getControls().setChangeUrgent(idPrefix + "-a", true);
        browser.setViewportWidth(width);
        try {
            browser.waitForText("main", target, idPrefix + "-b");
            browser.assertReadable();
            browser.clickElement(idPrefix + "-b");
            browser.waitForCount("[aria-label='Build timeline']", 1);
            browser.assertReadable();
            browser.clickElement("Cluster");
            browser.waitForText("main", "Marked urgent: " + idPrefix + "-a");
            browser.assertReadable();
        } finally {
            browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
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
