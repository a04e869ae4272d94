package io.mergeq.worker.simulated;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.FailedTest;
import java.time.Duration;
import java.util.List;

/**
 * What a simulated build does.
 *
 * @param report the result after {@code duration}, unless the build is cancelled first
 * @param cancelDelay how long the build holds its slot after a cancel request, at most until {@code duration} ends
 * @param failures what the build reports while it runs, in ascending order of time. Empty without test reports
 */
public record SimulatedBuild(BuildReport report, Duration duration, Duration cancelDelay, List<TimedFailure> failures) {
    /** A failure that occurs {@code delay} after the build's start, at the latest with its end. */
    public record TimedFailure(Duration delay, FailedTest test) {}

    public SimulatedBuild {
        failures = List.copyOf(failures);
    }

    public SimulatedBuild(BuildReport report, Duration duration, Duration cancelDelay) {
        this(report, duration, cancelDelay, List.of());
    }
}
