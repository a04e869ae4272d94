package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.util.Utils;
import io.mergeq.replication.RaftLogOptions;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * Decides when to save a snapshot. Each one truncates the log up to the previous one, so two snapshots during a peer's
 * download would force that peer to download again, without end. They are therefore postponed while a peer downloads.
 */
final class SnapshotScheduler implements PeriodicTasks.Action {
    private static final long DOWNLOAD_IDLE_TIMEOUT_MS = 5_000;

    /** Replaying this many entries makes a snapshot due. Otherwise frequent restarts would each replay a longer log. */
    private static final int LONG_REPLAY_ENTRY_COUNT = 1_000;

    private final RaftNode node;
    private final RaftLogOptions options;
    private final LongSupplier entriesSinceSnapshot;
    private volatile long downloadDeadlineMs = Long.MIN_VALUE;
    private long dueAtMs;
    private volatile boolean hadLongReplay;

    SnapshotScheduler(RaftNode node, RaftLogOptions options, LongSupplier entriesSinceSnapshot) {
        this.node = node;
        this.options = options;
        this.entriesSinceSnapshot = entriesSinceSnapshot;
        // Nodes that start together then save their snapshots at different times.
        long intervalMs = options.snapshotInterval().toMillis();
        dueAtMs = Utils.monotonicMs() + ThreadLocalRandom.current().nextLong(intervalMs / 2, intervalMs);
    }

    /** Must precede the node's readiness, so that later entries do not count as replayed. */
    void recordEndOfReplay() {
        hadLongReplay = entriesSinceSnapshot.getAsLong() >= LONG_REPLAY_ENTRY_COUNT;
    }

    void recordDownloadRequest() {
        downloadDeadlineMs = Utils.monotonicMs() + DOWNLOAD_IDLE_TIMEOUT_MS;
    }

    boolean isDownloadActive() {
        return Utils.monotonicMs() < downloadDeadlineMs;
    }

    @Override
    public void run() {
        long nowMs = Utils.monotonicMs();
        if (hadLongReplay) {
            hadLongReplay = false;
            dueAtMs = nowMs;
        }
        boolean due = nowMs >= dueAtMs || entriesSinceSnapshot.getAsLong() >= options.snapshotEntryCount();
        boolean postponed = isDownloadActive() && nowMs - dueAtMs < RaftSettings.SNAPSHOT_INSTALL_TIMEOUT.toMillis();
        if (due && !postponed) {
            dueAtMs = nowMs + options.snapshotInterval().toMillis();
            node.snapshot(null);
        }
    }
}
