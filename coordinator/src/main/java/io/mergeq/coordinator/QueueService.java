package io.mergeq.coordinator;

import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.PreparedSnapshot;
import io.mergeq.core.QueueView;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.queue.SubmissionView;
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
 * The queue as any coordinator serves it. Methods are thread-safe and do not block. Futures fail with a
 * {@link ServiceUnavailableException} within a few seconds, and complete on internal threads that must not be blocked.
 */
public interface QueueService {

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
    <T> CompletableFuture<T> readPlanner(BiFunction<QueueView, Planner, T> reader);

    /** Like {@link #readState}, for a reader that needs payloads. */
    <T> CompletableFuture<T> readQueue(BiFunction<QueueView, SubmissionView, T> reader);

    default <T> CompletableFuture<T> readSubmissions(Function<SubmissionView, T> reader) {
        return readQueue((queue, submissions) -> reader.apply(submissions));
    }

    /**
     * Runs {@code reader} on the read copy of the queue and its thread, so that it delays no command. It needs no quorum and
     * has no timeout. A call that follows a {@link #readState} is linearizable.
     */
    <T> CompletableFuture<T> readCopy(BiFunction<QueueView, SubmissionView, T> reader);

    /** Captures the whole state, once every command committed before this call is applied here. */
    CompletableFuture<PreparedSnapshot> prepareSnapshot();

    /** Returns the local final changes and events. A query that follows a {@link #readState} is linearizable. */
    HistoryReader getHistory();

    /** Completes normally when the local history has an event after {@code sequence}, or after {@code timeout}. */
    CompletableFuture<Void> awaitEventAfter(long sequence, Duration timeout);

    /** Completes, without a timeout, with the last event sequence at the end of this node's replay. Later events are new. */
    CompletableFuture<Long> awaitReadySequence();

    /** Returns this node's own view of the cluster, without contacting other nodes. */
    ReplicationStatus getNodeStatus();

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
