package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.util.Utils;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests the disk, because a node that cannot write still answers heartbeats and polls: it would stay a voter or the leader, and
 * block the restart of a peer. A full or failing disk stops the node. While the disk stalls, the node neither sends nor answers
 * Raft's requests, like one that is cut off. Thread-safe.
 */
final class DiskMonitor {
    static final String STALL_MESSAGE = "a write to the node's disk has not returned";
    static final Duration TEST_INTERVAL = Duration.ofSeconds(1);
    static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** Counts ticks, so that a pause of the process is no stall. */
    private static final int STALL_TICK_COUNT = 50;

    /** RocksDB preallocates its log, so appends succeed long after every other write has begun to fail. */
    private static final long MIN_FREE_BYTES = 4L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

    private final Path directory;
    private final LogEndFile logEnd;

    /** The ticks since the running test began, or -1 between tests. */
    private final AtomicInteger tickCount = new AtomicInteger(-1);

    private final OperationTimer testTimer = new OperationTimer();
    private final OperationTimer flushTimer = new OperationTimer();

    DiskMonitor(Path directory, LogEndFile logEnd) {
        this.directory = directory;
        this.logEnd = logEnd;
    }

    /** Blocks while the disk stalls. */
    void testDisk(Consumer<Throwable> failureHandler) {
        tickCount.set(0);
        testTimer.recordStart();
        try {
            logEnd.syncPosition();
            RaftFiles.requireFreeSpace(directory, MIN_FREE_BYTES);
        } catch (IOException e) {
            // Closing the node interrupts the test.
            if (!Thread.currentThread().isInterrupted()) {
                failureHandler.accept(e);
            }
        }
        testTimer.recordEnd();
        tickCount.set(-1);
    }

    /** Times the log's queue of writes, which grows without any single write being slow if the disk cannot keep up. */
    void measureFlush(RaftNode node) {
        flushTimer.recordStart();
        try {
            node.syncLog();
            // An idle log syncs nothing.
            Utils.fsync(directory.toFile());
        } catch (IOException | IllegalStateException e) {
            // The node is closing, or testDisk reports the error.
            LOG.debug("Cannot flush the log", e);
        }
        flushTimer.recordEnd();
    }

    /** Returns how long a write currently takes to become durable. */
    long getDelayMs() {
        return Math.max(testTimer.getDurationMs(), flushTimer.getDurationMs());
    }

    void recordTick() {
        if (tickCount.updateAndGet(count -> count < 0 ? count : count + 1) == STALL_TICK_COUNT) {
            LOG.warn("A write to the disk has not returned; this node takes no part in the cluster until it does");
        }
    }

    boolean isStalled() {
        return tickCount.get() >= STALL_TICK_COUNT;
    }
}
