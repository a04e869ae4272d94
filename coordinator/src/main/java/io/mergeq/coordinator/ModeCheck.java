package io.mergeq.coordinator;

import io.mergeq.config.ConfigException;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.state.ClusterView;

/**
 * Stops a coordinator whose {@code repository} setting contradicts the queue. A queue lands on git once it has recorded a
 * mainline commit, and simulates builds if it has accepted a change without one. Confined to the state thread.
 */
final class ModeCheck {
    private final boolean hasRepository;
    private final QueueStore store;
    private boolean caughtUp;

    ModeCheck(boolean hasRepository, QueueStore store) {
        this.hasRepository = hasRepository;
        this.store = store;
    }

    /** Like {@link #checkState}, for a store that has applied every committed entry. */
    void checkCurrentState() {
        caughtUp = true;
        checkState();
    }

    /** Throws a {@link ConfigException} on a mismatch. Until the store has caught up, a mainline commit may still follow. */
    void checkState() {
        ClusterView cluster = store.getView().getCluster();
        boolean landsOnGit = cluster.getQueues().stream()
                .anyMatch(queue -> queue.getMainline().getMode() == QueueMode.GIT);
        if (landsOnGit && !hasRepository) {
            throw new ConfigException(
                    "repository.url is missing, but this cluster lands on git; restore the field, or create a new cluster");
        }
        if (!landsOnGit && hasRepository && caughtUp && cluster.getNextSequence() > 0) {
            throw new ConfigException(
                    "repository.url is set, but this cluster has simulated changes; remove the field, or create a new cluster");
        }
    }
}
