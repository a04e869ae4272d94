package io.mergeq.coordinator.queues;

import com.google.common.base.Throwables;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ScopedQueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.tasks.OpenResults;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SubmissionView;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The service through which one instance of {@link QueueServices} uses its queue. It fails once the queue has been removed, replaced or given
 * other values, so those services never act on a state for which they were not made.
 */
final class BoundQueueService extends ScopedQueueService {

    private final QueueSummary summary;
    private final OpenResults openRequests = new OpenResults();

    BoundQueueService(QueueService cluster, QueueSummary summary) {
        super(cluster, summary.name());

        this.summary = summary;
    }

    /** Fails all requests, also those in progress, for which a task may be waiting. */
    void revokeAccess() {
        openRequests.failAll(createError());
    }

    @Override
    public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<Command> commands) {
        return sendRequest(() -> super.executeCommands(commands));
    }

    @Override
    public <T> CompletableFuture<T> readState(Function<QueueView, T> reader) {
        return sendRequest(() -> super.readState(queue -> reader.apply(requireCurrent(queue))));
    }

    @Override
    public <T> CompletableFuture<T> readQueue(BiFunction<QueueView, SubmissionView, T> reader) {
        return sendRequest(
                () -> super.readQueue((queue, submissions) -> reader.apply(requireCurrent(queue), submissions)));
    }

    @Override
    public <T> CompletableFuture<T> readCopy(BiFunction<QueueView, SubmissionView, T> reader) {
        return sendRequest(
                () -> super.readCopy((queue, submissions) -> reader.apply(requireCurrent(queue), submissions)));
    }

    private QueueView requireCurrent(QueueView queue) {
        if (!summary.hasSameServices(queue.getSettings(), queue.getFirstSequence())) {
            throw createError();
        }
        return queue;
    }

    private <T> CompletableFuture<T> sendRequest(Supplier<CompletableFuture<T>> request) {
        return openRequests.trackResult(() -> request.get().exceptionallyCompose(error -> {
            boolean isRemoved = Throwables.getRootCause(error) instanceof ApiException refusal
                    && refusal.getCode() == ErrorCode.NOT_FOUND;
            return CompletableFuture.failedFuture(isRemoved ? createError() : error);
        }));
    }

    private ServiceUnavailableException createError() {
        return new ServiceUnavailableException(
                ServiceUnavailableException.Reason.UNAVAILABLE,
                "the services of queue " + summary.name() + " are restarting");
    }
}
