package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ChangeState;
import io.mergeq.api.SignInCode;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.Token;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.WindowType;

/** Drives the cluster view as an administrator, on three coordinators and two workers. */
class ClusterPageIT {
    @AutoClose
    private static ProcessCluster cluster;

    @AutoClose
    private static Browser browser;

    private static QueueClient client;
    private static ClientConfig config;

    @BeforeAll
    static void startClusterAndBrowser(@TempDir Path directory) {
        browser = new Browser(directory.resolve("profile"));
        cluster = ProcessCluster.start(directory.resolve("cluster"), "--coordinators", 3, "--workers", 2);
        client = cluster.createClient();
        config = ClientConfig.load(directory.resolve("cluster/client.yaml"));
    }

    @BeforeEach
    void openClusterView() {
        browser.signIn(config);
        browser.clickElement("Cluster");
        browser.waitForText("main", "leader", "worker-2");
    }

    @Test
    void setsTheTypedBudgetAndReportsMissingSlots() {
        browser.clickElement("Set budget");
        browser.driver.switchTo().activeElement().sendKeys("3000\n");

        browser.waitForText(".banner", "slots for a budget of 3,000.");

        List.of("worker-1", "worker-2").forEach(name -> client.getControls().setWorkerDrained(name, true));
        browser.waitForText(".banner", "Every worker is drained");
        List.of("worker-1", "worker-2").forEach(name -> client.getControls().setWorkerDrained(name, false));
        client.getControls().setBudget(1);
    }

    @Test
    void namesTheBudgetOnlyWhileNoSlotIsFree() {
        client.getControls().setBudget(1);
        Changes.submitChange(client, "blocker", "//slots", 3_600);
        ProcessCluster.waitUntil(
                "the build of blocker",
                () -> !client.getChange("blocker").builds().isEmpty());
        Changes.submitChange(client, "dependent", "//slots", 0.01);
        browser.openChange("dependent");
        browser.waitForText(".banner", "It waits for a build slot");

        client.getControls().setBudget(20);
        browser.waitForText(".banner", "It waits for 1 unresolved dependency");

        client.cancelChange("blocker");
        browser.waitForText(".banner", "Landed");
    }

    @Test
    void predictsNoFailureOfAChangeWithoutBuilds() {
        client.getControls().setBudget(20);
        for (String id : List.of("defect-1", "defect-2", "defect-3")) {
            client.submitChange(new SubmitRequest(
                    id,
                    null,
                    null,
                    List.of("//typo"),
                    1,
                    null,
                    SimulationSpec.of(0.01, 0, List.of(Defect.of("//typo")))));
            ProcessCluster.waitUntil(
                    "the failure of " + id, () -> client.getChange(id).state() == ChangeState.FAILED);
        }
        client.getControls().setBudget(0);
        Changes.submitChange(client, "typo", "//typo", 0.01);

        browser.openChange("typo");

        browser.waitForText("main", "the budget is 0", "judged from other changes");
        browser.waitForCount(".banner.failed", 0);
        client.cancelChange("typo");
    }

    @Test
    void doesNotEndAPauseThatBeganAfterTheDialogOpened() {
        browser.applyAction("Land only urgent changes", "release");
        browser.waitForText(".banner", "except for urgent changes");
        browser.clickElement("Resume landing");
        client.getControls().pauseLanding("incident");
        browser.waitForText(".banner", "incident");

        browser.clickSelector("dialog .primary");

        browser.waitForText("dialog .error", "Not applied");
        assertThat(client.getQueueSummary().landingPause()).isNotNull();
        client.getControls().resumeLanding();
    }

    @Test
    void keepsTheFocusOnAWorkersButtonWhenTheRowsAreReordered() {
        client.getControls().setWorkerDrained("worker-1", true);
        client.getControls().setWorkerDrained("worker-2", true);
        browser.waitForCount(".badge.drained", 2);
        browser.focusElement("[data-key=worker-2] button");

        client.getControls().setWorkerDrained("worker-1", false);
        browser.waitForText("[data-key=Workers] tbody tr", "worker-2");

        browser.driver.switchTo().activeElement().sendKeys("\n");
        browser.waitForText("dialog", "Undrain worker-2");
        browser.clickSelector("dialog .primary");
        browser.waitForCount(".badge.drained", 0);
    }

    @Test
    void pagesThroughTheControlRecord() {
        IntStream.rangeClosed(101, 121).forEach(client.getControls()::setBudget);
        browser.waitForText("main", "Set the budget to 121");

        browser.clickElement("Older");
        browser.waitForText("main", "Set the budget to 101");
        browser.clickElement("Newer");
        browser.waitForText("main", "Set the budget to 121");
    }

    @Test
    void removesTheNoticeOfAnInvalidLinkAtASignIn() {
        browser.driver.get(config.urls().get(0) + "/#sign-in=invalid");
        browser.waitForCount("#notifications .banner", 1);
        browser.driver.get(
                config.urls().get(0) + "/#sign-in=" + client.createSignInCode().code());
        browser.waitForCount("#notifications .banner", 0);
    }

    @Test
    void acceptsALinkAndItsSessionOnOtherCoordinators() {
        SignInCode code = createClient(config.token(), 0).createSignInCode();

        Token session = new Token(
                createClient(Token.generate(), 1).redeemSignInCode(code).token());

        assertThat(createClient(session, 2).getClusterStatus().node().name()).isEqualTo("coordinator-3");
        assertThatThrownBy(() -> createClient(session, 2).redeemSignInCode(code))
                .hasMessageContaining("already used");
    }

    @ParameterizedTest
    @CsvSource({"Pause landing, incident, Resume landing,", "Set budget, 7, Set budget, 20"})
    void refusesARequestThatAnotherTabHasSentAndUndone(
            String action, String input, String undoAction, String undoInput) {
        browser.clickElement(action);
        browser.enterText("dialog input", input);
        String firstTab = browser.driver.getWindowHandle();
        browser.driver.switchTo().newWindow(WindowType.TAB);
        browser.driver.get(config.urls().get(0) + "/#/cluster");
        browser.applyAction(action, input);
        browser.driver.navigate().refresh();
        browser.applyAction(undoAction, undoInput);
        browser.driver.close();
        browser.driver.switchTo().window(firstTab);

        browser.clickSelector("dialog .primary");

        browser.waitForText("dialog .error", "Not applied");
        assertThat(client.getQueueSummary().landingPause()).isNull();
        assertThat(client.getQueueSummary().budget()).isNotEqualTo(7);
    }

    @Test
    void showsALostWorkerDeadCoordinatorsAndAControlWithAnUnknownResult() {
        cluster.killNode("worker-1");
        browser.waitForText("[data-key=worker-1]", "lost", "not connected since");
        browser.waitForCount("[data-key=worker-1] button", 0);

        browser.clickElement("Set budget");
        browser.enterText("dialog input", "5");
        List.of("coordinator-2", "coordinator-3").forEach(cluster::killNode);
        cluster.pauseNode("coordinator-1");
        browser.clickSelector("dialog .primary");
        browser.clickElement("Close");
        cluster.resumeNode("coordinator-1");
        browser.waitForText("#notifications", "Set budget", "may have been applied");

        browser.waitForCount(".badge.unreachable", 2);
        assertThat(browser.driver.findElement(By.tagName("main")).getCssValue("opacity"))
                .isEqualTo("0.55");
        browser.driver.navigate().refresh();
        browser.waitForCount(".badge.unreachable", 2);
        browser.waitForCount(".badge:is(.leader, .follower)", 0);
        cluster.restartStoppedNodes();
    }

    @Test
    void offersTheSameViewOnAnotherCoordinatorWhenItsOwnStops() {
        String otherAddress = config.urls().get(1).getAuthority();
        browser.waitForScriptResult(
                "return import('./js/coordinators.js').then((module) => Boolean(module.createCoordinatorLinks()))",
                true);
        cluster.killNode("coordinator-1");
        try {
            browser.waitForText("#connection", "unreachable", "open this page on " + otherAddress);
            browser.waitForCount("#connection a", 2);

            browser.clickElement(otherAddress);
            browser.enterText("[type=password]", config.token().value() + "\n");

            browser.waitForText("[data-key=Coordinators] [data-key=coordinator-1]", "unreachable");
        } finally {
            cluster.restartStoppedNodes();
        }
    }

    private static QueueClient createClient(Token token, int coordinatorIndex) {
        return new QueueClient(
                new ClientConfig(List.of(config.urls().get(coordinatorIndex)), token, config.tls()),
                CommandProcess.TIMEOUT);
    }
}
