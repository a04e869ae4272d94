package io.mergeq.coordinator.storage;

import com.google.common.io.MoreFiles;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.protocol.storage.CommandBatch;
import io.mergeq.protocol.storage.SnapshotCodec;
import io.mergeq.protocol.storage.StoredFormatException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state: the queue state machine and its history. It is confined to the thread that applies entries,
 * except for {@link #getHistory} and {@link PreparedSnapshot#writeTo}.
 *
 * <p>A store always starts empty. The caller loads the latest snapshot, if any, and applies every later entry.
 *
 * <p>If {@link #applyEntry} or {@link #loadSnapshot} throws, the state may be partly updated. The store then refuses to
 * apply, expose or save the queue, and the node must stop.
 */
public final class QueueStore implements AutoCloseable {
    private static final int HISTORY_BUFFER_CAPACITY = 4_096;

    private final HistoryStore history;
    private QueueStateMachine stateMachine;
    private @Nullable Throwable failure;

    /** Creates a store that writes each history row while it applies the entry. */
    QueueStore(KeyValueStore store, long retainedEventCount) {
        this(store, retainedEventCount, 0);
    }

    QueueStore(KeyValueStore store, long retainedEventCount, int bufferCapacity) {
        this.history = new HistoryStore(store, retainedEventCount, bufferCapacity);
        this.stateMachine = new QueueStateMachine(history, RulesVersion.V1);
    }

    /** Creates a store whose history is on the heap. */
    public static QueueStore createInMemory() {
        return new QueueStore(new InMemoryKeyValueStore(), HistoryReader.RETAINED_EVENT_COUNT);
    }

    /** Creates a store whose history is in {@code workingDirectory}, on the same file system as its snapshots. */
    public static QueueStore openOnDisk(Path workingDirectory) {
        return openOnDisk(workingDirectory, failure -> {});
    }

    /** Like {@link #openOnDisk(Path)}. {@code readFailureHandler} receives each failed read of the history, on the reader's thread. */
    public static QueueStore openOnDisk(Path workingDirectory, Consumer<Throwable> readFailureHandler) {
        try {
            return new QueueStore(
                    new RocksDbKeyValueStore(workingDirectory, readFailureHandler),
                    HistoryReader.RETAINED_EVENT_COUNT,
                    HISTORY_BUFFER_CAPACITY);
        } catch (IOException exception) {
            throw new StorageException("cannot open the history in " + workingDirectory, exception);
        }
    }

    /**
     * Applies a committed entry, and returns one transition for each of its commands.
     *
     * @param observer receives each transition after its events are logged and before the next command is applied
     */
    public List<Transition> applyEntry(CommandBatch entry, Consumer<Transition> observer) {
        requireIntactState();
        try {
            List<Transition> transitions = new ArrayList<>(entry.commands().size());
            for (Command command : entry.commands()) {
                Transition transition = stateMachine.applyCommand(entry.timeMs(), command);
                if (command instanceof Command.StartEpoch start
                        && !transition.events().isEmpty()) {
                    history.startEpoch(transition.timeMs(), start.committedUntilMs());
                }
                if (command instanceof Command.RevokeUserSession revocation) {
                    history.revokeUserSession(revocation.sessionId());
                }
                history.appendEvents(transition);
                transitions.add(transition);
                observer.accept(transition);
            }
            return transitions;
        } catch (RuntimeException | Error exception) {
            failure = exception;
            throw exception;
        }
    }

    /** Returns the live view of the queue, which is valid until the next {@link #loadSnapshot}. */
    public QueueView getView() {
        requireIntactState();
        return stateMachine.getView();
    }

    public SubmissionView getSubmissionView() {
        return getSubmissionView(QueueName.DEFAULT);
    }

    /** Returns the submissions of {@code queue}, which must exist. */
    public SubmissionView getSubmissionView(QueueName queue) {
        requireIntactState();
        return stateMachine.getSubmissions(queue);
    }

    /** Returns the submission of a pending or final change. */
    public @Nullable Submission findSubmission(ChangeId id) {
        return getSubmissionView().findSubmission(id);
    }

    public BuildRequest createBuildRequest(Run run) {
        requireIntactState();
        return stateMachine.createBuildRequest(run);
    }

    /** Returns the thread-safe reader of the history, which stays valid across {@link #loadSnapshot}. */
    public HistoryReader getHistory() {
        return history;
    }

    /** Returns the pending state alone, without the history. */
    public ClusterSnapshot createQueueSnapshot() {
        requireIntactState();
        return stateMachine.createSnapshot();
    }

    /** Captures the current state without I/O, in time proportional to the pending changes and their builds. */
    public PreparedSnapshot prepareSnapshot() {
        return new PreparedSnapshot(createQueueSnapshot(), history);
    }

    /**
     * Replaces the whole state with the snapshot in {@code directory}, which is not modified and may be deleted later.
     *
     * @throws StoredFormatException if a file is corrupt or has an unsupported format version
     * @throws StorageException if a file is missing or cannot be read
     */
    public void loadSnapshot(Path directory) {
        requireIntactState();
        try {
            SnapshotManifest manifest = SnapshotManifest.readManifest(directory);
            Path queueFile = directory.resolve(PreparedSnapshot.QUEUE_FILE_NAME);
            ClusterSnapshot queue = SnapshotCodec.readSnapshot(MoreFiles.asByteSource(queueFile), queueFile.toString());
            history.restoreCheckpoint(manifest.historyFiles(), manifest.position());
            stateMachine = QueueStateMachine.restoreSnapshot(queue, history);
        } catch (IOException exception) {
            failure = exception;
            throw new StorageException("cannot load the snapshot " + directory, exception);
        } catch (RuntimeException | Error exception) {
            failure = exception;
            throw exception;
        }
    }

    @Override
    public void close() {
        history.close();
    }

    private void requireIntactState() {
        if (failure != null) {
            throw new StorageException("the queue store has stopped after a failure", failure);
        }
    }
}
