package io.mergeq.worker.simulated;

import io.mergeq.core.ledger.BuildReport;
import java.time.Duration;

/**
 * What a simulated build does.
 *
 * @param report the result after {@code duration}, unless the build is cancelled first
 * @param cancelDelay how long the build holds its slot after a cancel request, at most until {@code duration} ends
 */
public record SimulatedBuild(BuildReport report, Duration duration, Duration cancelDelay) {}
