package io.mergeq.worker.command;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The time since the machine's boot. Unlike {@link System#nanoTime}, it includes suspensions, during which the leader's count of a
 * lease continues. All processes of a machine agree on it within 10 ms. It uses only the JDK, as {@link Watchdog} requires.
 */
public final class BootClock {
    public static final BootClock SYSTEM = new BootClock(System::nanoTime, BootClock::readUptimeNs);

    private final LongSupplier monotonicClock;
    private final LongSupplier uptimeClock;

    /** The uptime has a resolution of 10 ms, so it only corrects the monotonic clock, and never backwards. */
    private final AtomicLong suspendedNs = new AtomicLong();

    BootClock(LongSupplier monotonicClock, LongSupplier uptimeClock) {
        this.monotonicClock = monotonicClock;
        this.uptimeClock = uptimeClock;
    }

    public long getNowNs() {
        // In this order, a pause between the two reads does not count twice.
        long uptimeNs = uptimeClock.getAsLong();
        long monotonicNs = monotonicClock.getAsLong();
        return monotonicNs + suspendedNs.accumulateAndGet(uptimeNs - monotonicNs, Math::max);
    }

    /** Returns 0, which corrects nothing, if the file cannot be read. An interrupt does not close a {@link FileInputStream}. */
    private static long readUptimeNs() {
        try (InputStream stream = new FileInputStream("/proc/uptime")) {
            String line = new String(stream.readAllBytes(), StandardCharsets.US_ASCII);
            return new BigDecimal(line.split(" ", 2)[0]).movePointRight(9).longValue();
        } catch (IOException | NumberFormatException e) {
            return 0;
        }
    }
}
