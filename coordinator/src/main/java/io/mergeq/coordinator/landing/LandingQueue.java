package io.mergeq.coordinator.landing;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.ChangeFilter;
import io.mergeq.coordinator.tasks.Requests;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.QueueView;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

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

    /** Reads the landed changes on demand, newest first. */
    Stream<FinalChange> streamLandedChanges();

    /** Returns when the latest change landed, under any leader. */
    default Optional<Instant> findLatestLandingTime() {
        return Optional.empty();
    }

    static LandingQueue of(QueueService service) {
        return new LandingQueue() {
            @Override
            public <T> T readState(Reader<T> reader) {
                return Requests.awaitResult(service.readQueue((queue, submissions) ->
                        reader.readState(queue, id -> Objects.requireNonNull(submissions.findSubmission(id)))));
            }

            @Override
            public boolean executeCommand(MainlineCommand command) {
                return Requests.awaitResult(service.executeCommand(command)).isEmpty();
            }

            @Override
            public void executeCommands(List<MainlineCommand> commands) {
                Requests.awaitResult(service.executeCommands(List.<Command>copyOf(commands)));
            }

            @Override
            public Stream<FinalChange> streamLandedChanges() {
                return service.getHistory().streamLandedChanges();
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
}
