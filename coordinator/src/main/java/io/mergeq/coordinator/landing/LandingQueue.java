package io.mergeq.coordinator.landing;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.ChangeFilter;
import io.mergeq.core.QueueView;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.Submission;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The lander's access to the replicated queue. Calls block, and throw an unchecked exception without a quorum. */
public interface LandingQueue {
    /** Reads the queue and the payloads of its changes. It runs on the state thread. */
    interface Reader<T> {
        T readState(QueueView queue, Function<ChangeId, Submission> submissionsById);
    }

    <T> T readState(Reader<T> reader);

    /** Commits {@code command}, and returns whether the state machine accepted it. */
    boolean executeCommand(MainlineCommand command);

    /** Commits {@code commands} so that no other command comes between them. */
    void executeCommands(List<MainlineCommand> commands);

    /** Returns when the latest change landed, under any leader. */
    default Optional<Instant> findLatestLandingTime() {
        return Optional.empty();
    }

    /** Adapts {@code service}. {@code submissionsById} is called only on the state thread. */
    static LandingQueue of(QueueService service, Function<ChangeId, @Nullable Submission> submissionsById) {
        return new LandingQueue() {
            @Override
            public <T> T readState(Reader<T> reader) {
                return awaitResult(service.readState(
                        queue -> reader.readState(queue, id -> Objects.requireNonNull(submissionsById.apply(id)))));
            }

            @Override
            public boolean executeCommand(MainlineCommand command) {
                return awaitResult(service.executeCommand(command)).isEmpty();
            }

            @Override
            public void executeCommands(List<MainlineCommand> commands) {
                awaitResult(service.executeCommands(List.<Command>copyOf(commands)));
            }

            @Override
            public Optional<Instant> findLatestLandingTime() {
                return service
                        .getHistory()
                        .listChanges(new ChangeFilter(FinalState.LANDED, null), null, 1)
                        .items()
                        .stream()
                        .findFirst()
                        .map(change -> Instant.ofEpochMilli(change.resolvedAtMs()));
            }
        };
    }

    private static <T> T awaitResult(CompletableFuture<T> result) {
        try {
            return result.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CompletionException(e);
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        }
    }
}
