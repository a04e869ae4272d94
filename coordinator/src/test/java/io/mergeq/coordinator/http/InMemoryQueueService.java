package io.mergeq.coordinator.http;

import com.google.common.reflect.Reflection;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.PreparedSnapshot;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.protocol.storage.CommandBatch;
import io.mergeq.replication.ReplicationStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The production state machine and store, without replication, planning or workers. */
public final class InMemoryQueueService implements QueueService {
    public volatile long planningDelayMs;

    private final QueueStore store = QueueStore.createInMemory();
    private CompletableFuture<Void> nextEntry = new CompletableFuture<>();

    /** Reads and commands start when this completes, and fail if it does. */
    volatile CompletableFuture<Void> quorum = CompletableFuture.completedFuture(null);

    /** Reads of the read copy start when this completes. */
    volatile CompletableFuture<Void> readCopyGate = CompletableFuture.completedFuture(null);

    /** Runs before each access to the history. */
    volatile Runnable historyHook = () -> {};

    /** Unless null, replaces the planner's estimate for every change. */
    volatile @Nullable Double landProbability;

    public volatile ReplicationStatus.Role role = ReplicationStatus.Role.LEADER;
    volatile List<String> awaitedPeerIds = List.of();
    volatile CompletableFuture<Long> readySequence = CompletableFuture.completedFuture(0L);

    /** Counts the reads of requests, and not those that sample metrics. */
    final AtomicInteger readCount = new AtomicInteger();

    public Optional<Rejection> applyCommand(Command command) {
        return applyCommand(System.currentTimeMillis(), command);
    }

    public synchronized Optional<Rejection> applyCommand(long timeMs, Command command) {
        Transition transition = store.applyEntry(new CommandBatch(timeMs, List.of(command)), applied -> {})
                .get(0);
        nextEntry.complete(null);
        nextEntry = new CompletableFuture<>();
        return Optional.ofNullable(transition.rejection());
    }

    @Override
    public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<Command> commands) {
        return quorum.thenApply(
                unused -> commands.stream().map(this::applyCommand).toList());
    }

    @Override
    public <T> CompletableFuture<T> readState(Function<QueueView, T> reader) {
        CompletableFuture<T> result = quorum.thenApply(unused -> runReader(reader));
        if (Thread.currentThread().getName().startsWith("http")) {
            readCount.incrementAndGet();
        }
        return result;
    }

    @Override
    public <T> CompletableFuture<T> readPlanner(QueueName name, BiFunction<QueueView, Planner, T> reader) {
        return forQueue(name).readState(queue -> reader.apply(queue, createPlanner(queue)));
    }

    @Override
    public <T> CompletableFuture<T> readQueue(QueueName name, BiFunction<QueueView, SubmissionView, T> reader) {
        return forQueue(name).readState(queue -> reader.apply(queue, store.getSubmissionView(name)));
    }

    @Override
    public <T> CompletableFuture<T> readCopy(QueueName name, BiFunction<QueueView, SubmissionView, T> reader) {
        return readCopyGate.thenApply(unused -> runReader(queue ->
                reader.apply(QueueService.requireQueue(queue.getCluster(), name), store.getSubmissionView(name))));
    }

    @Override
    public CompletableFuture<PreparedSnapshot> prepareSnapshot() {
        return readState(queue -> store.prepareSnapshot());
    }

    @Override
    public long getPlanningDelayMs() {
        return planningDelayMs;
    }

    @Override
    public HistoryReader getHistory() {
        historyHook.run();
        return store.getHistory();
    }

    @Override
    public synchronized CompletableFuture<Void> awaitEventAfter(long sequence, Duration timeout) {
        return getHistory().getLastEventSequence() > sequence
                ? CompletableFuture.completedFuture(null)
                : nextEntry.copy().completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<Void> awaitEventAfter(QueueName queue, long sequence, Duration timeout) {
        return awaitEventAfter(sequence, timeout);
    }

    @Override
    public long getLastEventSequence(QueueName queue) {
        return store.getHistory().getLastEventSequence();
    }

    @Override
    public CompletableFuture<Long> awaitReadySequence() {
        return readySequence;
    }

    @Override
    public ReplicationStatus getNodeStatus() {
        return new ReplicationStatus(
                "node", role, 1, Optional.of("node"), 0, 0, 0, awaitedPeerIds.isEmpty(), awaitedPeerIds);
    }

    private Planner createPlanner(QueueView queue) {
        return landProbability == null
                ? Policy.DEFAULT.createPlanner(queue, List.of())
                : Reflection.newProxy(Planner.class, (proxy, method, arguments) -> landProbability);
    }

    private synchronized <T> T runReader(Function<QueueView, T> reader) {
        return reader.apply(store.getView());
    }
}
