package io.mergeq.replication.raft;

import java.io.IOException;

/** One step towards passing the {@link RestartGate}: polls the peers, and attempts a linearizable read. */
final class GateTask implements PeriodicTasks.Action {
    private final RaftNode node;
    private final RestartGate gate;
    private final PeerPoller poller;
    private final ReadBarrier readBarrier;
    private final StorageRecovery recovery;
    private final Runnable readinessListener;
    private volatile boolean readSucceeded;

    GateTask(
            RaftNode node,
            RestartGate gate,
            PeerPoller poller,
            ReadBarrier readBarrier,
            StorageRecovery recovery,
            Runnable readinessListener) {
        this.node = node;
        this.gate = gate;
        this.poller = poller;
        this.readBarrier = readBarrier;
        this.recovery = recovery;
        this.readinessListener = readinessListener;
    }

    @Override
    public void run() throws IOException, InterruptedException {
        if (gate.hasPassed()) {
            return;
        }
        if (readSucceeded) {
            // A follower applies committed entries before it has synced them, but only synced ones replace those it
            // lost.
            node.syncLog();
            recovery.completeRecovery();
            readinessListener.run();
            gate.recordSuccessfulRead();
        } else {
            poller.pollPeers();
            var unused = readBarrier.awaitCommittedEntries().thenRun(() -> readSucceeded = true);
        }
    }
}
