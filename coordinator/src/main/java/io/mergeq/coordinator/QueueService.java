package io.mergeq.coordinator;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.PreparedSnapshot;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.planner.Planner;
import io.mergeq.replication.ReplicationStatus;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * One queue as any coordinator serves it; {@link #forQueue} returns the others. Methods are thread-safe and do not block. Futures fail with a
 * {@link ServiceUnavailableException} within a few seconds, and complete on internal threads that must not be blocked.
 */
public interface QueueService {
    /**
     * Returns the service of {@code queue}. While that queue does not exist, its reads fail with {@link io.mergeq.api.ErrorCode#NOT_FOUND},
     * and its commands are rejected.
     */
    default QueueService forQueue(QueueName queue) {
        return new ScopedQueueService(this, queue);
    }

    default QueueName getQueueName() {
        return QueueName.DEFAULT;
    }

    /** Commits {@code command} through the leader, and returns its rejection if the state machine refused it. */
    default CompletableFuture<Optional<Rejection>> executeCommand(Command command) {
        return executeCommands(List.of(command)).thenApply(rejections -> rejections.get(0));
    }

    /**
     * Commits {@code commands} consecutively in one log entry, and returns the rejection, if any, of each. If they exceed
     * an entry's size, the future fails with {@link io.mergeq.api.ErrorCode#REQUEST_TOO_LARGE}.
     */
    CompletableFuture<List<Optional<Rejection>>> executeCommands(List<Command> commands);

    /**
     * Runs {@code reader} once every command committed before this call is applied here. It runs on the state thread, so it
     * must be short and return immutable copies. Its exception fails the future.
     */
    <T> CompletableFuture<T> readState(Function<QueueView, T> reader);

    /** Like {@link #readState}, but on the planner's thread and its copy of the queue. */
    default <T> CompletableFuture<T> readPlanner(BiFunction<QueueView, Planner, T> reader) {
        return readPlanner(getQueueName(), reader);
    }

    <T> CompletableFuture<T> readPlanner(QueueName queue, BiFunction<QueueView, Planner, T> reader);

    /** Like {@link #readState}, for a reader that needs payloads. */
    default <T> CompletableFuture<T> readQueue(BiFunction<QueueView, SubmissionView, T> reader) {
        return readQueue(getQueueName(), reader);
    }

    <T> CompletableFuture<T> readQueue(QueueName queue, BiFunction<QueueView, SubmissionView, T> reader);

    default <T> CompletableFuture<T> readSubmissions(Function<SubmissionView, T> reader) {
        return readQueue((queue, submissions) -> reader.apply(submissions));
    }

    /**
     * Runs {@code reader} on the read copy of the queue and its thread, so that it delays no command. It needs no quorum and
     * has no timeout. A call that follows a {@link #readState} is linearizable.
     */
    default <T> CompletableFuture<T> readCopy(BiFunction<QueueView, SubmissionView, T> reader) {
        return readCopy(getQueueName(), reader);
    }

    <T> CompletableFuture<T> readCopy(QueueName queue, BiFunction<QueueView, SubmissionView, T> reader);

    /** Captures the whole state, once every command committed before this call is applied here. */
    CompletableFuture<PreparedSnapshot> prepareSnapshot();

    /** Returns the local final changes and events. A query that follows a {@link #readState} is linearizable. */
    HistoryReader getHistory();

    /**
     * Completes normally when the local history has an event after {@code sequence}, or after {@code timeout}. A service from {@link #forQueue}
     * waits for an event of its queue.
     */
    CompletableFuture<Void> awaitEventAfter(long sequence, Duration timeout);

    /** Like {@link #awaitEventAfter(long, Duration)}, for an event of {@code queue}. */
    CompletableFuture<Void> awaitEventAfter(QueueName queue, long sequence, Duration timeout);

    /** Returns a number that rises with each local event of {@code queue}, to the sequence of that event. It rises with a snapshot too. */
    long getLastEventSequence(QueueName queue);

    /** Returns the queue {@code name}, or throws the error of a read of an unknown queue. */
    static QueueView requireQueue(ClusterView cluster, QueueName name) {
        QueueView queue = cluster.findQueue(name);
        if (queue == null) {
            throw new ApiException(ErrorCode.NOT_FOUND, "queue " + name + " does not exist");
        }
        return queue;
    }

    /** Completes, without a timeout, with the last event sequence at the end of this node's replay. Later events are new. */
    CompletableFuture<Long> awaitReadySequence();

    /** Returns this node's own view of the cluster, without contacting other nodes. */
    ReplicationStatus getNodeStatus();

    /** See {@link io.mergeq.replication.ReplicatedLog#getEpoch}. It does not block. */
    default long getLogEpoch() {
        return 0;
    }

    /** Returns false if the cluster has never been restored or recovered, without reading its state. */
    default boolean hasPredecessor() {
        return true;
    }

    /** Returns a recent measurement of how long a free slot waits for the leader's planner, or 0 if there is none. */
    default long getPlanningDelayMs() {
        return 0;
    }

    /** Registers the meters of this node that cannot be derived from the queue's state or events. */
    default void registerMeters(MeterRegistry registry) {}

    /** Returns false while the local state may differ from a majority's. {@link #readState} fails meanwhile. */
    default boolean isStateVerified() {
        return true;
    }
}
