package io.mergeq.cli.node;

import com.google.common.collect.EvictingQueue;
import io.mergeq.cli.ExitStatus;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Ends a node whose collections free almost nothing, so that its supervisor restarts it. Shenandoah and G1 can collect such a heap for
 * hours without throwing an {@link OutOfMemoryError}.
 */
final class HeapWatchdog implements AutoCloseable {
    static final long WINDOW_MS = 30_000;
    private static final long SAMPLE_INTERVAL_MS = 1_000;

    /** A coordinator at its limit of pending changes retains three quarters of its heap. */
    private static final double MIN_RETAINED_SHARE = 0.9;

    private static final double MIN_COLLECTION_TIME_SHARE = 0.8;

    /**
     * @param collectionTimeMs the total of all collectors since the start
     * @param retainedShare the share of the heap limit that was in use after the latest collection
     */
    record Sample(long timeMs, long collectionTimeMs, double retainedShare) {}

    private final Queue<Sample> samples = EvictingQueue.create((int) (WINDOW_MS / SAMPLE_INTERVAL_MS) + 1);
    private final Thread thread = new Thread(this::watchHeap, "heap-watchdog");

    static HeapWatchdog start() {
        HeapWatchdog watchdog = new HeapWatchdog();
        watchdog.thread.setDaemon(true);
        watchdog.thread.start();
        return watchdog;
    }

    /** Returns whether the heap has been full for {@link #WINDOW_MS}. A full heap delays the samples, so there may be few of them. */
    boolean addSample(Sample sample) {
        samples.add(sample);
        Sample first = samples.element();
        long durationMs = sample.timeMs - first.timeMs;
        return durationMs >= WINDOW_MS
                && sample.collectionTimeMs - first.collectionTimeMs >= MIN_COLLECTION_TIME_SHARE * durationMs
                && samples.stream().mapToDouble(Sample::retainedShare).average().orElse(0) >= MIN_RETAINED_SHARE;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void watchHeap() {
        try {
            while (!addSample(readSample())) {
                Thread.sleep(SAMPLE_INTERVAL_MS);
            }
        } catch (InterruptedException e) {
            return;
        }
        try {
            LoggerFactory.getLogger(HeapWatchdog.class)
                    .error(
                            "Stopping, because the heap of {} MiB has been full for {} s. If that repeats, raise -Xmx in MERGEQ_JAVA_OPTS",
                            Runtime.getRuntime().maxMemory() >> 20,
                            WINDOW_MS / 1_000);
        } finally {
            // An orderly stop needs memory, and waits for threads that have none.
            Runtime.getRuntime().halt(ExitStatus.UNAVAILABLE);
        }
    }

    private static Sample readSample() {
        long retainedBytes = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
        return new Sample(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                (double) retainedBytes / Runtime.getRuntime().maxMemory());
    }
}
