package io.mergeq.cli.replay;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one replay.
 *
 * @param speedup the divisor of arrival times, build durations and the cancel delay
 * @param eventsFile receives the event log in workload time
 * @param historyFile receives what the client sent and got back
 */
public record ReplayOptions(
        double speedup, @Nullable Path eventsFile, @Nullable Path historyFile) {
    public static final double MIN_TOLERANCE_S = 30;
    private static final double CLOCK_ERROR_S = 0.25;

    /** Returns the clock error that the history checker allows, in workload seconds. */
    public double getToleranceS() {
        return Math.max(MIN_TOLERANCE_S, CLOCK_ERROR_S * speedup);
    }
}
