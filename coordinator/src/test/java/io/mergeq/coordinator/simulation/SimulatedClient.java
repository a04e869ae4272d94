package io.mergeq.coordinator.simulation;

import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Submission;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends requests to random coordinators over the network, and reports the answers to the {@link Monitor}. */
final class SimulatedClient {
    private final SimulatedCluster cluster;
    private final Environment environment;
    private final SimulatedProcess process;
    private final Set<ChangeId> acknowledgedChanges = new HashSet<>();
    private int pendingCommandCount;

    SimulatedClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.process = new SimulatedProcess(environment, "client");
    }

    boolean isIdle() {
        return pendingCommandCount == 0;
    }

    void submitChange(
            QueueName queue, ChangeId id, List<String> targets, @Nullable ChangeId parent, SimulationSpec simulation) {
        ChangeSpec spec = new ChangeSpec(id, "author", "", targets, 10, parent);
        Payload payload = cluster.remotes.isEmpty()
                ? SimulationPayloads.toPayload(simulation)
                : GitPayloads.wrapPayload(SimulationPayloads.toPayload(simulation));
        executeCommand(Command.InQueue.addressCommand(
                queue, new Command.SubmitChange(new Submission(spec, payload, "author", id.value()))));
    }

    /** Repeats {@code command} until a coordinator accepts or rejects it. */
    void executeCommand(Command command) {
        pendingCommandCount++;
        sendCommand(command);
    }

    void readChange(QueueName name, ChangeId id) {
        boolean acknowledged = acknowledgedChanges.contains(id);
        int minLandedCount = cluster.monitor.observed.mainlinesByQueue.get(name).size();
        process.handleCompletion(
                callService(service -> service.forQueue(name)
                        .readState(queue -> new Invariant.Read(
                                name,
                                id,
                                acknowledged,
                                minLandedCount,
                                queue.findUndecidedChange(id) != null,
                                Optional.ofNullable(service.getHistory().findChange(id))
                                        .map(change -> change.outcome().verdict()),
                                queue.getFinalCount(FinalState.LANDED)))),
                read -> cluster.monitor.checkInvariants(invariant -> invariant.checkRead(read)),
                SimulatedClient::verifyRetryable);
    }

    private void sendCommand(Command command) {
        process.handleCompletion(
                callService(service -> service.executeCommand(command)),
                rejection -> {
                    pendingCommandCount--;
                    if (rejection.isEmpty()) {
                        recordAcknowledgement(command);
                    }
                },
                error -> {
                    verifyRetryable(error);
                    process.scheduleTask(environment.drawDurationMs(100, 5_000), () -> sendCommand(command));
                });
    }

    private void recordAcknowledgement(Command command) {
        cluster.monitor.checkInvariants(
                invariant -> invariant.checkAcknowledgement(Command.InQueue.removeAddress(command)));
        if (Command.InQueue.removeAddress(command) instanceof Command.SubmitChange submit) {
            acknowledgedChanges.add(submit.submission().spec().id());
            readChange(command.getAddressedQueue(), submit.submission().spec().id());
        }
    }

    private <T> CompletableFuture<T> callService(Function<QueueService, CompletableFuture<T>> call) {
        return environment
                .drawElement(cluster.getCoordinators())
                .callController(process, controller -> call.apply(controller.getQueueService()));
    }

    static void verifyRetryable(Throwable error) {
        if (!(error instanceof ServiceUnavailableException)) {
            throw new IllegalStateException("a request failed with an internal error", error);
        }
    }
}
