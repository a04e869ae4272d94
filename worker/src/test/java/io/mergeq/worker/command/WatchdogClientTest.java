package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.loop.ThreadEventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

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
