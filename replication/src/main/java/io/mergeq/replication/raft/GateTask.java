package io.mergeq.replication.raft;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One step towards passing the {@link RestartGate}: polls the peers, copies a log if necessary, and attempts a linearizable read. */
final class GateTask implements PeriodicTasks.Action {
    private static final Logger LOG = LoggerFactory.getLogger(GateTask.class);

    private final RaftNode node;
    private final RestartGate gate;
    private final RoundCollector collector;
    private final LogCopier copier;
    private final ReadBarrier readBarrier;
    private final StorageRecovery recovery;
    private final Runnable readinessListener;
    /** Replaced together with the bound, so that an earlier read does not count. */
    private AtomicBoolean readSucceeded = new AtomicBoolean();

    GateTask(
            RaftNode node,
            RestartGate gate,
            RoundCollector collector,
            LogCopier copier,
            ReadBarrier readBarrier,
            StorageRecovery recovery,
            Runnable readinessListener) {
        this.node = node;
        this.gate = gate;
        this.collector = collector;
        this.copier = copier;
        this.readBarrier = readBarrier;
        this.recovery = recovery;
        this.readinessListener = readinessListener;
    }

    @Override
    public void run() throws IOException, InterruptedException {
        if (gate.hasBound() && collector.isProcessFenced()) {
            LOG.info("A peer has started without this coordinator's answer; passing the restart gate again");
            gate.discardBound();
            gate.recordStoredTerm(node.discardCountedResponses());
            readSucceeded = new AtomicBoolean();
        }
        if (gate.hasPassed()) {
            return;
        }
        if (readSucceeded.get()) {
            // A follower applies committed entries before it has synced them, but only synced ones replace those it
            // lost.
            node.syncLog();
            recovery.completeRecovery();
            readinessListener.run();
            gate.recordSuccessfulRead();
        } else {
            PollingRound round = collector.collectRound().orElse(null);
            if (round != null) {
                gate.recordRound(round);
                if (gate.needsCopy(round)) {
                    copier.copyMostRecentLog(round);
                }
            }
            AtomicBoolean result = readSucceeded;
            var unused = readBarrier.awaitCommittedEntries().thenRun(() -> result.set(true));
        }
    }
}
