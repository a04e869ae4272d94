package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.loop.ThreadEventLoop;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchdogClientTest {
    /** The worker repeats a cancellation before each poll, so this watchdog responds only after two polls have ended. */
    private static final String WATCHDOG_SCRIPT = """
            echo ready
            for _ in 1 2 3; do
              while read -r line && [ "$line" != cancel ]; do :; done
            done
            echo CANCELLED -1
            """;

    @Test
    void closingASessionWithoutACommandEndsItsWatchdog(@TempDir Path directory) throws Exception {
        ProcessMarker marker = ProcessMarker.forWorker(directory).forWorkspace(0);
        WatchdogClient client = new WatchdogClient(task -> new Thread(task).start(), ExecutorFixture.LONG_DURATION);

        WatchdogClient.Session session = client.startWatchdog(new Workspace(directory, marker, null, null, 0));
        try (session) {
            ExecutorFixture.waitUntil(
                    "the watchdog has its marker", () -> !marker.findProcesses().isEmpty());
        }

        assertThat(marker.findProcesses()).isEmpty();
    }

    @Test
    void commandMessageCarriesLongAndMultilineValues() throws IOException {
        WatchedCommand command = new WatchedCommand(
                "/a b",
                "/script",
                "/started",
                List.of("bwrap", "", "a\nb"),
                Map.of("LONG", "目".repeat(30_000), "EMPTY", ""));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();

        command.writeTo(new DataOutputStream(bytes));

        assertThat(WatchedCommand.readFrom(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()))))
                .isEqualTo(command);
    }

    @Test
    void pauseOfTheWorkerDoesNotCountAgainstTheWatchdog() throws Exception {
        Process watchdog = new ProcessBuilder("sh", "-c", WATCHDOG_SCRIPT).start();
        try (ThreadEventLoop loop = new ThreadEventLoop("test-worker")) {
            BuildControl control = new BuildControl(loop, loop.getNowMs() + ExecutorFixture.LONG_DURATION.toMillis());
            control.cancelBuild();
            WatchdogClient client = new WatchdogClient(task -> new Thread(task).start(), ExecutorFixture.LONG_DURATION);
            AtomicLong nowNs = new AtomicLong();

            // The worker is paused for an hour in every poll.
            CommandOutcome outcome = client.superviseWatchdog(
                    watchdog, control, () -> nowNs.addAndGet(Duration.ofHours(1).toNanos()));

            assertThat(outcome.cause()).isEqualTo(CommandOutcome.Cause.CANCELLED);
        } finally {
            watchdog.destroyForcibly();
        }
    }
}
