package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.ByteString;
import io.mergeq.replication.CapturedSnapshot;
import io.mergeq.replication.CommittedEntry;
import io.mergeq.replication.LogStateMachine;
import io.mergeq.replication.OpenFileLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts a {@link LogStateMachine} to SOFAJRaft, which makes every callback on one thread. */
final class RaftStateMachine<C> extends StateMachineAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(RaftStateMachine.class);
    private static final int MAX_BATCH_ENTRIES = 1024;
    private static final int MAX_BATCH_BYTES = 4 << 20;
    private static final int MAX_FAILED_SNAPSHOT_COUNT = 3;

    private final LogStateMachine<C> delegate;
    private final CommitNotifier commitNotifier;
    private final Executor snapshotExecutor;
    private final StorageRecovery recovery;
    private final AtomicReference<@Nullable Throwable> fatalError = new AtomicReference<>();
    private final AtomicLong entriesSinceSnapshot = new AtomicLong();
    private final AtomicInteger failedSnapshotCount = new AtomicInteger();
    private boolean leading;

    RaftStateMachine(
            LogStateMachine<C> delegate,
            CommitNotifier commitNotifier,
            StorageRecovery recovery,
            Executor snapshotExecutor) {
        this.recovery = recovery;
        this.delegate = delegate;
        this.commitNotifier = commitNotifier;
        this.snapshotExecutor = snapshotExecutor;
    }

    long getEntriesSinceSnapshot() {
        return entriesSinceSnapshot.get();
    }

    @Nullable
    Throwable getFatalError() {
        return fatalError.get();
    }

    void reportReadiness() {
        runCallback(delegate::onReady);
    }

    @Override
    public void onApply(Iterator iterator) {
        while (iterator.hasNext()) {
            applyBatch(iterator);
        }
    }

    @Override
    public void onLeaderStart(long term) {
        leading = true;
        runCallback(() -> delegate.onLeaderStart(term));
    }

    @Override
    public void onLeaderStop(Status status) {
        // SOFAJRaft also reports the end of a term in which the leader committed nothing, and so never started.
        if (leading) {
            leading = false;
            runCallback(delegate::onLeaderStop);
        }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        entriesSinceSnapshot.set(0);
        SnapshotDirectory snapshot = new SnapshotDirectory(Path.of(writer.getPath()), writer.getCurrentMeta());
        try {
            CapturedSnapshot state = delegate.captureSnapshot();
            snapshotExecutor.execute(() -> writeSnapshot(state, snapshot, writer, done));
        } catch (RuntimeException e) {
            abandonSnapshot(snapshot, done, e);
        }
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        entriesSinceSnapshot.set(0);
        SnapshotDirectory snapshot = new SnapshotDirectory(Path.of(reader.getPath()), reader.load());
        // A download does not create a directory that has no files.
        return runCallback(() -> delegate.loadSnapshot(Files.createDirectories(snapshot.getStateDirectory())));
    }

    @Override
    public void onError(RaftException error) {
        reportFatalError(
                new IOException("Raft has stopped: " + error.getStatus().getErrorMsg(), error));
    }

    private void applyBatch(Iterator iterator) {
        List<CommittedEntry<C>> entries = new ArrayList<>();
        List<Runnable> completions = new ArrayList<>();
        LogPosition lastProposedPosition = null;
        long byteCount = 0;
        while (iterator.hasNext() && entries.size() < MAX_BATCH_ENTRIES && byteCount < MAX_BATCH_BYTES) {
            @SuppressWarnings("unchecked") // RaftLog<C> submits no other closure.
            PendingEntry<C> proposal = (PendingEntry<C>) iterator.done();
            long index = iterator.getIndex();
            ByteString data = iterator.getData() == null
                    ? ByteString.empty()
                    : ByteString.copyFrom(iterator.getData().slice());
            entries.add(new CommittedEntry<>(
                    index, iterator.getTerm(), data, proposal == null ? null : proposal.context()));
            if (proposal != null) {
                lastProposedPosition = new LogPosition(iterator.getTerm(), index);
                completions.add(() -> proposal.result().complete(index));
            }
            byteCount += data.size();
            iterator.next();
        }
        if (lastProposedPosition != null) {
            commitNotifier.notifyFollowers(lastProposedPosition);
        }
        if (runCallback(() -> delegate.applyEntries(entries))) {
            entriesSinceSnapshot.addAndGet(entries.size());
            completions.forEach(Runnable::run);
        } else {
            // The count includes the iterator's current entry, if it has one.
            int rollbackCount = entries.size() + (iterator.hasNext() ? 1 : 0);
            iterator.setErrorAndRollback(rollbackCount, new Status(RaftError.ESTATEMACHINE, "applyEntries failed"));
        }
    }

    private void writeSnapshot(
            CapturedSnapshot state, SnapshotDirectory snapshot, SnapshotWriter writer, Closure done) {
        try {
            state.writeTo(Files.createDirectory(snapshot.getStateDirectory()));
            snapshot.writeManifest(delegate::verifySnapshot).forEach(writer::addFile);
            failedSnapshotCount.set(0);
            done.run(Status.OK());
        } catch (SnapshotDirectory.DamagedContentException e) {
            // The next start rebuilds the state from the previous snapshot and the log.
            recovery.quarantineSnapshot(snapshot.getStateDirectory());
            reportFatalError(e);
            abandonSnapshot(snapshot, done, e);
        } catch (IOException | RuntimeException e) {
            abandonSnapshot(snapshot, done, e);
        }
    }

    /** The log still holds every entry, so the node continues unless the failure persists. The code EIO would stop it at once. */
    private void abandonSnapshot(SnapshotDirectory snapshot, Closure done, Exception cause) {
        LOG.warn("Cannot save a snapshot in {}", snapshot.root(), cause);
        if (!OpenFileLimit.isCauseOf(cause) && failedSnapshotCount.incrementAndGet() >= MAX_FAILED_SNAPSHOT_COUNT) {
            reportFatalError(cause);
        }
        done.run(new Status(RaftError.EINTERNAL, "cannot save the snapshot"));
    }

    /** Returns whether {@code callback} succeeded. After a fatal error, no callback runs. */
    private boolean runCallback(Callback callback) {
        if (fatalError.get() != null) {
            return false;
        }
        try {
            callback.run();
            return true;
        } catch (IOException | RuntimeException | Error e) {
            reportFatalError(e);
            return false;
        }
    }

    void reportFatalError(Throwable cause) {
        if (fatalError.compareAndSet(null, cause)) {
            recovery.recordFailure();
            delegate.onFatalError(cause);
        }
    }

    private interface Callback {
        void run() throws IOException;
    }
}
