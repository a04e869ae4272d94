package io.mergeq.coordinator.control;

import static io.mergeq.coordinator.ServiceUnavailableException.Reason.OVERLOADED;
import static io.mergeq.coordinator.ServiceUnavailableException.Reason.UNAVAILABLE;

import io.mergeq.api.ApiException;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.routing.CommandBatcher;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.PreparedSnapshot;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.loop.EventLoop;
import io.mergeq.planner.Planner;
import io.mergeq.protocol.storage.EncodedCommand;
import io.mergeq.replication.ReplicatedLog;
import io.mergeq.replication.ReplicationStatus;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Admits requests from any thread, and moves them to the event loop under a timeout. */
final class ReplicatedQueueService implements QueueService {
    static final int MAX_IN_FLIGHT_REQUESTS = 8_192;
    static final long REQUEST_TIMEOUT_MS = 3_000;

    private final EventLoop loop;
    private final ReplicatedLog<?> log;
    private final QueueReplica replica;
    private final CommandBatcher commands;
    private final EventWaiters eventWaiters;
    private final PlanningDelayMonitor planningDelay;
    private final boolean usesFence;
    private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_REQUESTS);

    ReplicatedQueueService(
            EventLoop loop,
            ReplicatedLog<?> log,
            QueueReplica replica,
            CommandBatcher commands,
            EventWaiters eventWaiters,
            PlanningDelayMonitor planningDelay,
            boolean usesFence) {
        this.usesFence = usesFence;
        this.loop = loop;
        this.log = log;
        this.replica = replica;
        this.commands = commands;
        this.eventWaiters = eventWaiters;
        this.planningDelay = planningDelay;
    }

    @Override
    public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<Command> group) {
        List<Command> cancellations =
                usesFence && hasPredecessor() ? CancellationCheck.listCancellations(group) : List.of();
        if (cancellations.isEmpty()) {
            return commitGroup(group);
        }
        return readState(queue -> {
                    CancellationCheck.checkCancellations(cancellations, queue.getCluster(), log.getEpoch());
                    return group;
                })
                .thenCompose(this::commitGroup);
    }

    private CompletableFuture<List<Optional<Rejection>>> commitGroup(List<Command> group) {
        List<EncodedCommand> encodedGroup = EncodedCommand.encodeCommands(group);
        return admitRequest(result -> loop.handleCompletion(
                commands.executeCommands(encodedGroup), result::complete, error -> failRequest(result, error)));
    }

    @Override
    public <T> CompletableFuture<T> readState(Function<QueueView, T> reader) {
        return admitRead(result -> runReader(reader, result));
    }

    @Override
    public <T> CompletableFuture<T> readPlanner(QueueName queue, BiFunction<QueueView, Planner, T> reader) {
        return admitRead(result -> loop.handleCompletion(
                replica.getPlanner().readPlanner(queue, reader), result::complete, result::completeExceptionally));
    }

    @Override
    public <T> CompletableFuture<T> readQueue(QueueName queue, BiFunction<QueueView, SubmissionView, T> reader) {
        return forQueue(queue)
                .readState(view -> reader.apply(view, replica.getStore().getSubmissionView(queue)));
    }

    @Override
    public <T> CompletableFuture<T> readCopy(QueueName queue, BiFunction<QueueView, SubmissionView, T> reader) {
        return replica.getReadReplica().readCopy(queue, reader);
    }

    @Override
    public CompletableFuture<PreparedSnapshot> prepareSnapshot() {
        return readState(queue -> replica.getStore().prepareSnapshot());
    }

    @Override
    public HistoryReader getHistory() {
        return replica.getStore().getHistory();
    }

    @Override
    public CompletableFuture<Void> awaitEventAfter(long sequence, Duration timeout) {
        return addWaiter(null, sequence, timeout);
    }

    @Override
    public CompletableFuture<Void> awaitEventAfter(QueueName queue, long sequence, Duration timeout) {
        return addWaiter(queue, sequence, timeout);
    }

    @Override
    public long getLastEventSequence(QueueName queue) {
        return replica.getEventSequences().getLastSequence(queue);
    }

    private CompletableFuture<Void> addWaiter(@Nullable QueueName queue, long sequence, Duration timeout) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        long timeoutMs = timeout.toMillis();
        loop.execute(() -> eventWaiters.addWaiter(queue, sequence, timeoutMs, result));
        return result;
    }

    @Override
    public CompletableFuture<Long> awaitReadySequence() {
        return replica.awaitReadySequence();
    }

    @Override
    public long getLogEpoch() {
        return log.getEpoch();
    }

    @Override
    public boolean hasPredecessor() {
        return log.getEpoch() != 0;
    }

    @Override
    public long getPlanningDelayMs() {
        return planningDelay.getDelayMs();
    }

    @Override
    public void registerMeters(MeterRegistry registry) {
        replica.getPlanner().getMetrics().bindTo(registry);
        replica.getCommandMetrics().bindTo(registry);
    }

    @Override
    public ReplicationStatus getNodeStatus() {
        ReplicationStatus status = log.getStatus();
        return isStateVerified() ? status : status.withoutReadiness();
    }

    @Override
    public boolean isStateVerified() {
        return replica.getVerification().isVerified();
    }

    private <T> CompletableFuture<T> admitRead(Consumer<CompletableFuture<T>> read) {
        return admitRequest(result -> loop.handleCompletion(
                log.awaitReadBarrier(), unused -> runVerifiedRead(read, result), error -> failRequest(result, error)));
    }

    private <T> void runVerifiedRead(Consumer<CompletableFuture<T>> read, CompletableFuture<T> result) {
        if (isStateVerified()) {
            read.accept(result);
        } else {
            result.completeExceptionally(CommandBatcher.findUpgradeError(replica.getRulesVersion())
                    .orElseGet(() -> new ServiceUnavailableException(
                            UNAVAILABLE, "this coordinator has not yet compared its state with a majority")));
        }
    }

    private <T> CompletableFuture<T> admitRequest(Consumer<CompletableFuture<T>> request) {
        if (!permits.tryAcquire()) {
            return CompletableFuture.failedFuture(new ServiceUnavailableException(
                    OVERLOADED, MAX_IN_FLIGHT_REQUESTS + " requests are already in progress"));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> {
            EventLoop.Timer timeout = loop.scheduleTask(
                    REQUEST_TIMEOUT_MS,
                    () -> result.completeExceptionally(new ServiceUnavailableException(
                            UNAVAILABLE, "no quorum answered within " + REQUEST_TIMEOUT_MS + " ms")));
            loop.handleCompletion(result, value -> finishRequest(timeout), error -> finishRequest(timeout));
            request.accept(result);
        });
        return result;
    }

    private void finishRequest(EventLoop.Timer timeout) {
        timeout.cancel();
        permits.release();
    }

    private <T> void runReader(Function<QueueView, T> reader, CompletableFuture<T> result) {
        try {
            result.complete(reader.apply(replica.getStore().getView()));
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    private static void failRequest(CompletableFuture<?> result, Throwable error) {
        result.completeExceptionally(
                error instanceof ApiException ? error : ServiceUnavailableException.fromCause(error));
    }
}
