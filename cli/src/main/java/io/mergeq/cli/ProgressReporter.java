package io.mergeq.cli;

import java.io.PrintStream;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Shows the progress of a long run: one line that is redrawn on a terminal, and an occasional new line elsewhere. */
public final class ProgressReporter implements AutoCloseable {
    private static final Duration TERMINAL_INTERVAL = Duration.ofMillis(200);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintStream stream;
    private final boolean isTerminal;
    private final LongSupplier nanoClock;
    private long lastUpdateNanos;

    ProgressReporter(PrintStream stream, boolean isTerminal, LongSupplier nanoClock) {
        this.stream = stream;
        this.isTerminal = isTerminal;
        this.nanoClock = nanoClock;
        this.lastUpdateNanos = nanoClock.getAsLong();
    }

    /** The launcher script sets {@code mergeq.terminal}, because Java cannot tell whether standard error is a terminal. */
    public static ProgressReporter forStandardError() {
        return new ProgressReporter(System.err, Boolean.getBoolean("mergeq.terminal"), System::nanoTime);
    }

    /** Shows {@code text}, unless the previous update or the start was too recent. */
    public synchronized void showProgress(String text) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - lastUpdateNanos >= (isTerminal ? TERMINAL_INTERVAL : LOG_INTERVAL).toNanos()) {
            lastUpdateNanos = nowNanos;
            stream.print(isTerminal ? ERASE_LINE + text : text + System.lineSeparator());
            stream.flush();
        }
    }

    @Override
    public synchronized void close() {
        if (isTerminal) {
            stream.print(ERASE_LINE);
            stream.flush();
        }
    }
}
