package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.lease.RunInputs;
import io.mergeq.core.command.Command;
import io.mergeq.core.state.QueueView;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PushMonitorTest {
    private static final class UnusedQueue implements CiQueue {
        @Override
        public <T> T readState(BiFunction<QueueView, RunInputs, T> reader) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean executeCommands(List<Command> commands) {
            throw new UnsupportedOperationException();
        }
    }

    private long nowMs;
    private final PushMonitor monitor = new PushMonitor(new UnusedQueue(), 0, () -> nowMs);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longOutageDoesNotDelayTheDetectionOfTheNext(boolean endsWithSuccess) {
        runAttempt(Duration.ofHours(1));
        if (endsWithSuccess) {
            runAttempt(Duration.ofSeconds(1));
            monitor.recordProgress();
        } else {
            monitor.recordIdle();
        }
        assertThat(monitor.findProblem()).isEmpty();

        runAttempt(Duration.ofSeconds(30));

        assertThat(monitor.findProblem()).isPresent();
    }

    @Test
    void attemptAsSlowAsTheLastSuccessfulOneIsNoOutage() {
        runAttempt(Duration.ofMinutes(1));
        monitor.recordProgress();

        runAttempt(Duration.ofMinutes(1));

        assertThat(monitor.findProblem()).isEmpty();
    }

    private void runAttempt(Duration duration) {
        monitor.recordAttempt();
        nowMs += duration.toMillis();
    }
}
