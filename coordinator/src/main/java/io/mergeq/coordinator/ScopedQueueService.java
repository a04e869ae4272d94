package io.mergeq.coordinator;

import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.PreparedSnapshot;
import io.mergeq.coordinator.storage.QueueHistory;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.QueueName;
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

/** Serves the queue {@code name} through {@code cluster}, the service that addresses no queue. */
public class ScopedQueueService implements QueueService {
    private final QueueService cluster;
    private final QueueName name;

    protected ScopedQueueService(QueueService cluster, QueueName name) {
        this.cluster = cluster;
        this.name = name;
    }

    @Override
    public QueueName getQueueName() {
        return name;
    }

    @Override
    public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<Command> commands) {
        return cluster.executeCommands(commands.stream()
                .map(command -> Command.InQueue.addressCommand(name, command))
                .toList());
    }

    @Override
    public <T> CompletableFuture<T> readState(Function<QueueView, T> reader) {
        return cluster.readState(queue -> reader.apply(QueueService.requireQueue(queue.getCluster(), name)));
    }

    @Override
    public HistoryReader getHistory() {
        return new QueueHistory(cluster.getHistory(), name);
    }

    @Override
    public CompletableFuture<Void> awaitEventAfter(long sequence, Duration timeout) {
        return cluster.awaitEventAfter(name, sequence, timeout);
    }

    @Override
    public CompletableFuture<Void> awaitEventAfter(QueueName queue, long sequence, Duration timeout) {
        return cluster.awaitEventAfter(queue, sequence, timeout);
    }

    @Override
    public long getLastEventSequence(QueueName queue) {
        return cluster.getLastEventSequence(queue);
    }

    @Override
    public QueueService forQueue(QueueName queue) {
        return cluster.forQueue(queue);
    }

    @Override
    public <T> CompletableFuture<T> readPlanner(QueueName queue, BiFunction<QueueView, Planner, T> reader) {
        return cluster.readPlanner(queue, reader);
    }

    @Override
    public <T> CompletableFuture<T> readQueue(QueueName queue, BiFunction<QueueView, SubmissionView, T> reader) {
        return cluster.readQueue(queue, reader);
    }

    @Override
    public <T> CompletableFuture<T> readCopy(QueueName queue, BiFunction<QueueView, SubmissionView, T> reader) {
        return cluster.readCopy(queue, reader);
    }

    @Override
    public CompletableFuture<PreparedSnapshot> prepareSnapshot() {
        return cluster.prepareSnapshot();
    }

    @Override
    public CompletableFuture<Long> awaitReadySequence() {
        return cluster.awaitReadySequence();
    }

    @Override
    public ReplicationStatus getNodeStatus() {
        return cluster.getNodeStatus();
    }

    @Override
    public long getLogEpoch() {
        return cluster.getLogEpoch();
    }

    @Override
    public boolean hasPredecessor() {
        return cluster.hasPredecessor();
    }

    @Override
    public long getPlanningDelayMs() {
        return cluster.getPlanningDelayMs();
    }

    @Override
    public void registerMeters(MeterRegistry registry) {
        cluster.registerMeters(registry);
    }

    @Override
    public boolean isStateVerified() {
        return cluster.isStateVerified();
    }
}
