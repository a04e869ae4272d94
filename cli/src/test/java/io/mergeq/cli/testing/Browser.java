package io.mergeq.cli.testing;

import static io.mergeq.cli.testing.InstalledPrograms.requireProgram;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClientConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Every operation waits until the page permits it. */
public final class Browser implements AutoCloseable {
    public final ChromeDriver driver;

    public Browser(Path profileDirectory) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(requireProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-dev-shm-usage",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--no-proxy-server",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--window-size=1400,1000",
                        "--user-data-dir=" + profileDirectory);
        // A test cluster has its own certificate authority.
        options.setAcceptInsecureCerts(true);
        if (new UnixSystem().getUid() == 0) {
            // Chromium does not start as root with its sandbox.
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(requireProgram("chromedriver"))
                        .build(),
                options);
    }

    /** Waits until the first element that matches {@code selector} shows every one of {@code expectedTexts}. */
    public void waitForText(String selector, String... expectedTexts) {
        retryOperation(
                () -> assertThat(driver.findElement(By.cssSelector(selector)).getText())
                        .contains(expectedTexts));
    }

    public void waitForCount(String selector, int expectedCount) {
        retryOperation(
                () -> assertThat(driver.findElements(By.cssSelector(selector))).hasSize(expectedCount));
    }

    public void waitForFocus(String expectedText) {
        retryOperation(
                () -> assertThat(driver.switchTo().activeElement().getText()).isEqualTo(expectedText));
    }

    public void focusElement(String selector) {
        retryOperation(
                () -> driver.executeScript("arguments[0].focus()", driver.findElement(By.cssSelector(selector))));
    }

    public void clickSelector(String selector) {
        retryOperation(() -> driver.findElement(By.cssSelector(selector)).click());
    }

    /** Loads the queue view of the first coordinator of {@code config}, as its user. */
    public void signIn(ClientConfig config) {
        driver.get("about:blank");
        // Reading the log discards the entries of earlier tests.
        driver.manage().logs().get(LogType.BROWSER);
        driver.get(config.urls().get(0) + "/#sign-in="
                + new QueueClient(config).createSignInCode().code());
        waitForText("main", "Pending", "Budget use");
    }

    /** Emulates a screen of {@code width} by 800 CSS pixels. */
    public void setViewportWidth(int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Waits until {@code script} returns {@code expectedValue}. */
    public void waitForScriptResult(String script, Object expectedValue) {
        retryOperation(() -> assertThat(driver.executeScript(script)).as(script).isEqualTo(expectedValue));
    }

    /** Asserts that nothing needs horizontal scrolling, that no chart is scaled down, and that no clock time wraps. */
    public void assertReadable() {
        assertThat(driver.executeScript("""
        const select = (selector, isUnreadable) => [...document.querySelectorAll(selector)].filter(isUnreadable);
        return [
          ...select("html, td, .scroll:has(table)", (element) => element.scrollWidth > element.clientWidth),
          ...select("svg text", (element) => element.getScreenCTM().a < 1),
          ...select("time", ({ firstChild: text }) => {
            const clockTime = new Range();
            clockTime.setStart(text, text.data.lastIndexOf(" ") + 1);
            clockTime.setEnd(text, text.length);
            return clockTime.getClientRects().length > 1;
          }),
        ].map((element) => element.textContent).join();
        """)).isEqualTo("");
    }

    public void openChange(String id) {
        driver.executeScript("location.hash = '#/changes/' + arguments[0]", id);
        waitForText("dl", "Change\n" + id);
    }

    public void clickElement(String text) {
        retryOperation(() ->
                driver.findElement(By.xpath("(//a|//button)[.='" + text + "']")).click());
    }

    /** Replaces the value of an input. A line feed in {@code text} submits its form. */
    public void enterText(String selector, String text) {
        retryOperation(() -> driver.findElement(By.cssSelector(selector)).clear());
        driver.findElement(By.cssSelector(selector)).sendKeys(text);
    }

    /** Clicks the button with {@code label}, and confirms its dialog, with {@code input} unless that is null. */
    public void applyAction(String label, @Nullable String input) {
        clickElement(label);
        if (input != null) {
            enterText("dialog input", input);
        }
        driver.findElement(By.cssSelector("dialog .primary")).click();
        waitForCount("dialog", 0);
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static void retryOperation(Runnable operation) {
        Awaitility.await()
                .atMost(CommandProcess.TIMEOUT)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .untilAsserted(operation::run);
    }
}
