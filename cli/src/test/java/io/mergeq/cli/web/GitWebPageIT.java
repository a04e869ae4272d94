package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** Drives the page as a submitter, on a cluster with TLS and a repository. */
@RequiresSandbox
class GitWebPageIT {
    private static final String BUILD_COMMAND = """
            count=0
            while [ -f endless ]; do count=$((count + 1)); echo "step $count"; sleep 0.2; done
            if [ -f rename ] && [ -f call ]; then exit 1; fi
            # The verdict names this change only if its dependent has passed without it, so it must not land before that.
            if [ "$MERGEQ_CHANGE_ID" = renamer ]; then sleep 15; fi
            if [ -f report.xml ]; then cp report.xml "$MERGEQ_TEST_REPORTS_DIRECTORY"; fi
            if [ "$MERGEQ_CHANGE_ID" = flaky ]; then
              echo "<testsuite><testcase name='&lt;u>timing'><failure/></testcase></testsuite>" >"$MERGEQ_TEST_REPORTS_DIRECTORY/flaky.xml"
              grep -qxF '<u>timing' "$MERGEQ_QUARANTINED_TESTS_FILE" || exit 1
            fi
            ! cat defect
            """;

    @AutoClose
    private static ProcessCluster cluster;

    @AutoClose
    private static Browser browser;

    private static TestRemote remote;
    private static Path submitterConfig;

    @BeforeAll
    static void startClusterAndBrowser(@TempDir Path directory) throws IOException {
        browser = new Browser(directory.resolve("profile"));
        remote = new TestRemote(directory);
        Path root = directory.resolve("cluster");
        BuildConfig build = new BuildConfig(remote.getUrl(), BUILD_COMMAND, CommandProcess.TIMEOUT);
        new ClusterDirectory(root)
                .writeLocalCluster(
                        ClusterDefinition.createOnFreePorts(1, 4)
                                .withRepository(RepositoryConfig.of(remote.getUrl()), build)
                                .withTls(root),
                        1);
        cluster = ProcessCluster.start(root);
        cluster.runCommand("cluster", "add-user", "mei", "--data-dir", root).assertSuccess();
        submitterConfig = root.resolve("users/mei/client.yaml");
    }

    @Test
    void showsBranchAndBuildLogOfAFailedChange() throws IOException {
        String commit = remote.createBranch("defective", Map.of("defect", "\033[31m<b>错误</b>\033[0m\n"))
                .commit();
        cluster.runCommand("submit", "--ref=defective", "--id=defective", "--wait")
                .assertExitStatus(ExitStatus.NEGATIVE_RESULT);

        openChange("defective");
        browser.waitForText("dl", "defective at " + commit.substring(0, 12), "Deciding build");
        browser.driver
                .findElement(By.cssSelector("tr:has(.badge.failed) button"))
                .click();

        browser.waitForText("dialog pre", "\n<b>错误</b>\n", "mergeq: failed");

        browser.driver.executeScript("location.hash = '#/'");
        browser.waitForCount("dialog", 0);
    }

    @Test
    void namesTheFailedTestsAsText() throws IOException {
        String report =
                "<testsuite><testcase classname='Cart' name='&lt;i>adds'><failure message='&lt;b>expected&lt;/b> 3'/></testcase>"
                        + "<testcase classname='Cart' name='passes'/></testsuite>";
        remote.createBranch("tested", Map.of("defect", "", "report.xml", report));
        cluster.runCommand("submit", "--ref=tested", "--id=tested", "--wait")
                .assertExitStatus(ExitStatus.NEGATIVE_RESULT);

        openChange("tested");

        browser.waitForText("[data-key='Failed tests']", "Cart#<i>adds", "<b>expected</b> 3");
        assertThat(cluster.runCommand("explain", "tested").standardOutput())
                .contains("Failed tests:\n  Cart#<i>adds, in b", "\n      <b>expected</b> 3\n");
        QueueClient client = cluster.createClient();
        assertThat(client.getBuildTests(client.getChange("tested").verdict().build())
                        .tests())
                .map(test -> test.result() + " " + test.name())
                .containsExactly("FAILED Cart#<i>adds", "PASSED Cart#passes");
    }

    @Test
    void showsAQuarantinedTestWhoseFailureTheCommandHasIgnored() throws IOException {
        cluster.runCommand("quarantine", "<u>timing", "--until=1d", "--reason=<b>slow")
                .assertSuccess();
        remote.createBranch("flaky", Map.of("flaky", "1"));
        cluster.runCommand("submit", "--ref=flaky", "--id=flaky", "--wait").assertSuccess();

        openChange("flaky");
        browser.clickElement("Queue");

        browser.waitForText("[data-key='Flaky tests that cost most']", "<u>timing", "runs", "flaky");
        browser.waitForText("[data-key='Quarantined tests']", "<u>timing", "admin", "<b>slow");
        assertThat(cluster.runCommand("tests").standardOutput())
                .containsSubsequence("FLAKES", "<u>timing", "flaky", "<b>slow");
        cluster.runCommand("quarantine", "<u>timing", "--end").assertSuccess();
    }

    @Test
    void letsASubmitterCancelOnlyOwnChangesAndOffersNoControls() throws IOException {
        QueueClient administrator = cluster.createClient();
        administrator.getControls().pauseLanding("release");
        remote.createBranch("other", Map.of("other", "1"));
        remote.createBranch("own", Map.of("own", "1"));
        administrator.submitBranch(new BranchSubmitRequest("other", "other"));
        cluster.runCommand("submit", "--ref=own", "--id=own", "--config", submitterConfig)
                .assertSuccess();

        openChange("own");
        browser.waitForText("dl", "Submitter\nmei");
        assertThat(browser.driver.getPageSource()).contains("Cancel change").doesNotContain("Mark urgent");
        browser.applyAction("Cancel change", null);
        assertThat(administrator.getChange("own").state()).isEqualTo(ChangeState.CANCELLED);

        openChange("other");
        assertThat(browser.driver.getPageSource()).doesNotContain("Cancel change");
        administrator.getControls().resumeLanding();
        browser.waitForText(".banner", "Landed");
        String tip = remote.resolveRevision(TestRemote.MAINLINE);
        browser.waitForText("dl", "Commit\n" + tip);

        browser.clickElement("Cluster");
        browser.waitForText("main", "leader", tip.substring(0, 12), "worker-1", "Only administrators");
        browser.waitForCount("main button", 0);
    }

    @Test
    void findsABranchAndShowsItsLogWhileItRunsAndAfterItsCancellation() throws IOException {
        submitBranch("running", "feature/progress-bar", "endless");
        openChange("running");
        browser.clickElement("Queue");
        browser.enterText("[aria-label=Search]", "FEATURE/progress");
        browser.waitForCount("#changes tbody tr", 1);
        browser.clickElement("running");

        browser.clickElement("Log");
        browser.waitForText("dialog", "step 1", "The build is running");
        long lineCount =
                browser.driver.findElement(By.tagName("pre")).getText().lines().count();
        browser.waitForText("dialog pre", "step " + (lineCount + 1));
        cluster.createClient().cancelChange("running");
        browser.waitForText("dialog", "The log is complete");
        browser.clickElement("Close");

        browser.waitForText(".banner", "Cancelled");
        browser.clickElement("Log");
        browser.waitForText("dialog pre", "step 1");
    }

    @Test
    void namesTheOtherChangeOfASemanticAndOfATextualConflict() throws IOException {
        remote.createBranch("textual", Map.of("rename", "other content"));
        submitBranch("renamer", "renamer", "rename");
        submitBranch("caller", "caller", "call");

        openChange("caller");
        browser.waitForText(".banner", "Failed", "with renamer");
        browser.waitForCount("dl a[href$=renamer]", 1);
        assertThat(cluster.runCommand("explain", "caller").standardOutput()).containsPattern("onflicts? with +renamer");

        cluster.createClient().submitBranch(new BranchSubmitRequest("textual", "textual"));
        openChange("textual");
        browser.waitForText(".banner", "merge conflict in rename with change renamer");
    }

    private static void submitBranch(String id, String branch, String file) throws IOException {
        remote.checkOutRevision(remote.resolveRevision(TestRemote.MAINLINE));
        remote.writeFiles(Map.of(file, "content"));
        remote.commitAndPush(branch, "Add a file");
        cluster.createClient().submitBranch(new BranchSubmitRequest(id, branch));
    }

    private static void openChange(String id) {
        String url = cluster.runCommand("web", id, "--config", submitterConfig)
                .assertSuccess()
                .standardOutput()
                .strip();
        assertThat(url).startsWith("https://");
        browser.driver.get(url);
        browser.waitForText("dl", "Change\n" + id);
    }
}
