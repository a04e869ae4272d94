package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.util.Utils;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/**
 * Finds a node that hears from a leader but serves nothing, because it cannot call that leader or cannot catch up. Thread-safe
 * if runs do not overlap.
 */
final class ReadProbe implements PeriodicTasks.Action {
    static final Duration INTERVAL = Duration.ofMillis(250);

    /** Exceeds the time in which a leader without a link transfers the leadership. */
    private static final long FAILURE_TIMEOUT_MS = 5_000;

    private final RaftNode node;
    private final ReadBarrier readBarrier;
    private long succeededAtMs = Utils.monotonicMs();
    private volatile boolean failing;

    ReadProbe(RaftNode node, ReadBarrier readBarrier) {
        this.node = node;
        this.readBarrier = readBarrier;
    }

    @Override
    public void run() throws InterruptedException {
        try {
            // A node that has no leader is not ready anyway, and is ready as soon as it has one.
            if (node.getStatus().ready()) {
                readBarrier.awaitCommittedEntries().get();
            }
            succeededAtMs = Utils.monotonicMs();
            failing = false;
        } catch (ExecutionException e) {
            failing = Utils.monotonicMs() - succeededAtMs >= FAILURE_TIMEOUT_MS;
        }
    }

    boolean isFailing() {
        return failing;
    }
}
