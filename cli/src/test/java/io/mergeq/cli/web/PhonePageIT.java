package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Navigates the page and uses its controls at the width of a phone. */
class PhonePageIT {
    private static final int CHANGE_COUNT = 20;
    private static final double UNFINISHED_BUILD_S = 3_600;

    /** A refresh can change the height of the cards above the list by a few rows. */
    private static final long SCROLL_TOLERANCE_PX = 200;

    @AutoClose
    private static ProcessCluster cluster;

    @AutoClose
    private static Browser browser;

    private static QueueClient client;
    private static ClientConfig config;

    @BeforeAll
    static void startClusterAndBrowser(@TempDir Path directory) {
        browser = new Browser(directory.resolve("profile"));
        browser.setViewportWidth(390);
        cluster = ProcessCluster.start(directory.resolve("cluster"), "--coordinators=1", "--workers=1");
        client = cluster.createClient();
        config = ClientConfig.load(directory.resolve("cluster/client.yaml"));
        IntStream.range(0, CHANGE_COUNT)
                .forEach(index -> Changes.submitChange(client, "c" + index, "//shared", UNFINISHED_BUILD_S));
    }

    @BeforeEach
    void signIn() {
        browser.signIn(config);
    }

    @Test
    void labelsTheBlockersAndShowsTheChangesOfATappedTarget() {
        browser.openChange("c1");
        browser.waitForScriptResult(
                "return getComputedStyle(document.querySelector('[data-key=Dependencies] td'), '::before').content",
                "\"Blocked by \"");
        browser.assertReadable();

        browser.clickElement("//shared");

        browser.waitForCount("#changes tbody tr", CHANGE_COUNT);
        browser.waitForScriptResult(
                "return Math.abs(document.querySelector('[data-key=Changes]').getBoundingClientRect().top) < "
                        + SCROLL_TOLERANCE_PX,
                true);
    }

    @Test
    void restoresTheScrollPositionOnBack() {
        browser.waitForText("#changes", "c15");
        Object scrollY = browser.driver.executeScript("""
                const link = document.querySelector("#changes a[href$='/c15']");
                link.scrollIntoView();
                const position = Math.round(scrollY);
                link.click();
                return position;""");
        assertThat((Long) scrollY).isGreaterThan(2 * SCROLL_TOLERANCE_PX);
        browser.waitForText("dl", "Change\nc15");
        browser.waitForScriptResult("return scrollY", 0L);

        browser.driver.navigate().back();

        browser.waitForScriptResult("return Math.abs(scrollY - " + scrollY + ") < " + SCROLL_TOLERANCE_PX, true);
    }

    @Test
    void saysThatAViewIsLoading() {
        String script = "return getComputedStyle(document.querySelector('main'), '::before').content";
        browser.driver.executeScript("""
                const originalFetch = fetch;
                const released = new Promise((resolve) => (window.releaseRequests = resolve));
                window.fetch = (url, options) => released.then(() => originalFetch(url, options));""");
        browser.clickElement("Cluster");
        browser.waitForScriptResult(script, "\"Loading…\"");

        browser.driver.executeScript("releaseRequests()");

        browser.waitForText("main", "worker-1");
        browser.waitForScriptResult(script, "none");
    }

    @Test
    void landsAnUrgentFixDuringAPause() {
        Changes.submitChange(client, "fix", "//fix", UNFINISHED_BUILD_S);
        browser.clickElement("Cluster");
        browser.clickElement("Land only urgent changes");
        browser.waitForText("dialog", "No change is urgent now");
        browser.openChange("fix");
        browser.applyAction("Mark urgent", null);

        browser.clickElement("Cluster");
        browser.clickElement("Land only urgent changes");
        browser.waitForText("dialog", "These land if their builds pass:\nfix");
        browser.enterText("dialog input", "incident\n");
        browser.waitForText("[data-key=Controls] dl", "only urgent changes", "fix");
        browser.assertReadable();
        browser.clickElement("Show the urgent changes");
        browser.waitForText("#changes", "fix");
        browser.waitForCount("#changes tbody tr", 1);

        browser.clickElement("fix");
        browser.clickElement("Clear urgency");
        browser.waitForText("dialog", "move back to their original position");
        browser.clickSelector("dialog .primary");
        browser.waitForCount(".badge.urgent", 0);
        browser.clickElement("Cluster");
        browser.applyAction("Pause landing", "outage");
        browser.waitForText("[data-key=Controls] dl", "paused for all changes");
        browser.applyAction("Resume landing", null);
        browser.waitForText("[data-key=Controls] dl", "enabled");
    }

    @Test
    void saysWhyAChangeWaitsAndThatNobodyMustAct() {
        browser.openChange("c0");

        browser.waitForText(".next-step", "No action is needed. It lands once it has passed");
        assertThat(cluster.runCommand("status", "c0").assertSuccess().standardOutput())
                .containsPattern("Next +No action is needed");
    }

    @Test
    void showsTheSameStepAfterAFailureOnThePageAndInEveryCommand() {
        String errors = cluster.runCommand(
                        "submit",
                        "--id=defective",
                        "--targets=//defect",
                        "--duration=0.01",
                        "--failure-probability=1",
                        "--wait")
                .standardError();
        String step = client.getChange("defective").verdict().nextStep().text();
        assertThat(step).startsWith("The author should act.");

        browser.openChange("defective");

        browser.waitForText(".next-step.author", step);
        browser.assertReadable();
        assertThat(errors).contains("defective next: " + step);
        for (String command : List.of("status", "explain")) {
            assertThat(cluster.runCommand(command, "defective").standardOutput())
                    .contains(step);
        }
    }

    @Test
    void saysWhyAnUrgentChangeWasMovedBehindItsPrerequisite() {
        Changes.submitChange(client, "library", "//library", UNFINISHED_BUILD_S);
        Defect missingLibrary = new Defect("//library", null, "library", 1);
        client.submitChange(new SubmitRequest(
                "caller",
                null,
                null,
                List.of("//library"),
                1,
                null,
                SimulationSpec.of(0.01, 0, List.of(missingLibrary))));
        browser.openChange("caller");

        browser.applyAction("Mark urgent", null);

        browser.waitForText(".banner.warning", "mergeq cleared its urgency", "may need an earlier one");
        browser.waitForText("[data-key=History]", "admin marked it urgent.", "mergeq cleared its urgency");
        browser.assertReadable();
        assertThat(cluster.runCommand("explain", "caller").standardOutput())
                .containsPattern("Notice +mergeq cleared its urgency");
    }

    @Test
    void drainsAWorker() {
        browser.clickElement("Cluster");
        browser.applyAction("Drain", null);
        browser.waitForText("[data-key=worker-1]", "drained");
        browser.waitForText("[data-key='Uses of controls'] tbody tr", "Drained worker-1");
        browser.assertReadable();

        browser.applyAction("Undrain", null);

        browser.waitForText("[data-key=worker-1]", "healthy");
    }
}
