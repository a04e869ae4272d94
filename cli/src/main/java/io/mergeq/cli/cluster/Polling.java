package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for a condition that depends on other processes. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(50);

    private Polling() {}

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(INTERVAL.toNanos());
        }
        return true;
    }

    /** Ends the command with a negative result unless {@code condition} becomes true within {@code timeout}. */
    public static void requireCondition(String description, BooleanSupplier condition, Duration timeout) {
        if (!waitUntil(condition, timeout)) {
            throw new CommandException(
                    ExitStatus.NEGATIVE_RESULT,
                    "timed out after " + timeout.toSeconds() + " s of waiting for " + description);
        }
    }
}
