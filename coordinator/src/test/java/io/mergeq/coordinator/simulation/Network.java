package io.mergeq.coordinator.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.mergeq.coordinator.ServiceUnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Carries messages between processes. It reorders them even when healthy, which is more than TCP does. */
final class Network {
    private static final long CALL_TIMEOUT_MS = 2_000;

    /** One direction between two hosts. */
    record Link(String source, String destination) {}

    /** What happens to the messages on every link. */
    record Conditions(double lossProbability, double duplicateProbability, long maxDelayMs) {
        static final Conditions HEALTHY = new Conditions(0, 0, 5);
    }

    /** Holds a link once for each active fault that blocks it. */
    final Multiset<Link> blockedLinks = HashMultiset.create();

    Conditions conditions = Conditions.HEALTHY;
    private final Environment environment;

    Network(Environment environment) {
        this.environment = environment;
    }

    boolean areConnected(SimulatedProcess first, SimulatedProcess second) {
        return canSend(first, second) && canSend(second, first);
    }

    void sendMessage(SimulatedProcess source, SimulatedProcess destination, Runnable delivery) {
        if (!canSend(source, destination) || environment.drawBoolean(conditions.lossProbability())) {
            return;
        }
        do {
            environment.scheduleEvent(
                    environment.drawDurationMs(1, conditions.maxDelayMs()), () -> destination.runTask(delivery));
        } while (environment.drawBoolean(conditions.duplicateProbability()));
    }

    /** Runs {@code handler} on {@code server} any number of times, and returns its first result or a timeout. */
    <T> CompletableFuture<T> callServer(
            SimulatedProcess client, SimulatedProcess server, Supplier<CompletableFuture<T>> handler) {
        CompletableFuture<T> result = new CompletableFuture<>();
        client.scheduleTask(
                CALL_TIMEOUT_MS,
                () -> result.completeExceptionally(
                        new ServiceUnavailableException(ServiceUnavailableException.Reason.UNAVAILABLE, "timeout")));
        sendMessage(
                client,
                server,
                () -> server.handleCompletion(
                        handler.get(),
                        value -> sendMessage(server, client, () -> result.complete(value)),
                        error -> sendMessage(server, client, () -> result.completeExceptionally(error))));
        return result;
    }

    private boolean canSend(SimulatedProcess source, SimulatedProcess destination) {
        return !source.isKilled()
                && !destination.isKilled()
                && !blockedLinks.contains(new Link(source.hostName, destination.hostName));
    }
}
