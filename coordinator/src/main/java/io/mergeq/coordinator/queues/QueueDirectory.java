package io.mergeq.coordinator.queues;

import io.mergeq.api.ApiException;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.coordinator.landing.StaleStateCheck;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Map;
import java.util.Optional;

/** Finds the services of each queue. Thread-safe. */
public interface QueueDirectory {
    /** For a cluster that simulates builds. */
    QueueDirectory SIMULATED = name -> Optional.empty();

    /** Like {@link #SIMULATED}, with the refusals of {@code stateCheck}. */
    static QueueDirectory createSimulated(StaleStateCheck stateCheck) {
        return new QueueDirectory() {
            @Override
            public Optional<QueueServices> findServices(QueueName name) {
                return Optional.empty();
            }

            @Override
            public void requireCurrentState() {
                stateCheck.requireNoRefusal();
            }
        };
    }

    /**
     * Returns the services of the queue {@code name}, or nothing if the cluster simulates builds. It blocks only for a queue whose services
     * have not started yet. A change of the settings replaces them, so callers do not keep them.
     *
     * @throws io.mergeq.api.ApiException if the queue does not exist, has a pattern, or cannot start
     */
    Optional<QueueServices> findServices(QueueName name);

    /**
     * Returns the settings with which the new queue {@code name} is added. It blocks while it reads the remote.
     *
     * @throws io.mergeq.api.ApiException if they are invalid, name no existing branch, or name that of another queue
     */
    default QueueSettings resolveSettings(QueueName name, QueueSettings settings) {
        return QueueDefinitions.resolveSimulated(name, settings);
    }

    /** Throws an {@link ApiException} that names the limit if no pattern adds a queue for {@code branch}, because of its name. */
    static void requireSupportedBranch(String branch) {
        if (!QueueDefinitions.isSupportedBranch(branch)) {
            throw ApiException.forField(
                    "queue",
                    "stands for the branch " + branch
                            + ", but only a branch with a name of at most 80 ASCII characters outside mergeq/ can have a queue");
        }
    }

    /** Adds the queue {@code name} without waiting for the next listing, if a pattern matches a new branch under that name. It blocks. */
    default void discoverQueue(QueueName name) {}

    /** Maps the {@link QueueSettings#repository} of each repository with a queue to its code host, if it has one. It does not block. */
    default Map<String, CodeHostConfig> listCodeHosts() {
        return Map.of();
    }

    /** Passes {@code hint} to the services of {@code repository}, and returns false if this coordinator runs none. */
    default boolean acceptHint(String repository, WebhookHint hint) {
        return false;
    }

    /** Throws a {@link io.mergeq.coordinator.ServiceUnavailableException} if the default queue's fence shows that the cluster has lost entries. */
    default void requireCurrentState() {}

    /**
     * Follows {@link #requireCurrentState}, for the fence of the queue {@code name}. Only a write waits for the first comparison, because the
     * reads of all queues share a few threads.
     */
    default void requireCurrentQueue(QueueName name, boolean isWrite) {}

    /** Returns the metrics of what the services of all queues share. */
    default MeterBinder getMetrics() {
        return registry -> {};
    }

    /** Throws an {@link io.mergeq.api.ApiException} if a pattern would add the queue {@code name} again at once. It blocks. */
    default void requireRemovable(QueueName name) {}
}
