package io.mergeq.coordinator;

import com.google.protobuf.ByteString;
import io.mergeq.coordinator.control.Proposal;
import io.mergeq.coordinator.control.QueueReplica;
import io.mergeq.coordinator.storage.CheckpointVerifier;
import io.mergeq.coordinator.storage.PreparedSnapshot;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.loop.ThreadEventLoop;
import io.mergeq.protocol.storage.CommandBatchCodec;
import io.mergeq.replication.CapturedSnapshot;
import io.mergeq.replication.CommittedEntry;
import io.mergeq.replication.LogStateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Moves the log's calls to the state thread. It waits for each, so that committed entries cannot pile up in memory. */
final class StateThreadAdapter implements LogStateMachine<Proposal> {
    private final ThreadEventLoop loop;
    private final QueueReplica replica;
    private final QueueStore store;
    private final ModeCheck modeCheck;
    private final Runnable readinessListener;
    private volatile int rulesVersion;
    private volatile long appliedTimeMs;

    StateThreadAdapter(
            ThreadEventLoop loop,
            QueueReplica replica,
            QueueStore store,
            ModeCheck modeCheck,
            Runnable readinessListener) {
        this.readinessListener = readinessListener;
        this.loop = loop;
        this.replica = replica;
        this.store = store;
        this.modeCheck = modeCheck;
    }

    @Override
    public void applyEntries(List<CommittedEntry<Proposal>> entries) {
        loop.executeAndWait(() -> {
            replica.applyEntries(entries);
            observeState();
        });
    }

    @Override
    public void onReady() {
        readinessListener.run();
        loop.execute(this::finishReplay);
    }

    @Override
    public void onLeaderStart(long term) {
        loop.execute(() -> {
            finishReplay();
            replica.setLeaderTerm(term);
        });
    }

    @Override
    public void onLeaderStop() {
        loop.execute(() -> replica.setLeaderTerm(null));
    }

    @Override
    public boolean areMembersUpgraded() {
        return rulesVersion >= RulesVersion.MIN_WRITABLE;
    }

    @Override
    public CapturedSnapshot captureSnapshot() {
        CompletableFuture<PreparedSnapshot> snapshot = new CompletableFuture<>();
        loop.executeAndWait(() -> snapshot.complete(store.prepareSnapshot()));
        return snapshot.join()::writeTo;
    }

    @Override
    public long decodeEntryTimeMs(ByteString data) {
        return CommandBatchCodec.decodeEntry(data.toByteArray()).timeMs();
    }

    @Override
    public long getAppliedTimeMs() {
        return appliedTimeMs;
    }

    @Override
    public void verifySnapshot(Path directory, List<Path> files) throws IOException {
        CheckpointVerifier.verifyCheckpoint(directory, files);
    }

    @Override
    public void loadSnapshot(Path directory) {
        loop.executeAndWait(() -> {
            replica.loadSnapshot(directory);
            observeState();
        });
    }

    @Override
    public void onFatalError(Throwable cause) {
        loop.stopWithError(cause);
    }

    private void observeState() {
        modeCheck.checkState();
        rulesVersion = store.getView().getRulesVersion();
        appliedTimeMs = store.getView().getTimeMs();
    }

    private void finishReplay() {
        modeCheck.checkCurrentState();
        replica.finishReplay();
    }
}
