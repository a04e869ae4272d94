package io.mergeq.coordinator;

import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.PrivateFiles;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.replication.raft.InitialSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Changes the durable state of a stopped coordinator. */
public final class CoordinatorStorage {
    private CoordinatorStorage() {}

    /** Renames the coordinator's Raft directory, if it has one, by appending {@code suffix}. Returns the new path. */
    public static Optional<Path> archiveStorage(CoordinatorConfig config, String suffix) throws IOException {
        Path directory = NodeOptions.getRaftDirectory(config);
        return Files.exists(directory)
                ? Optional.of(Files.move(directory, Path.of(directory + suffix)))
                : Optional.empty();
    }

    /** Makes {@code store} the first state of a new cluster. Its other coordinators must start empty. */
    public static void createStorage(CoordinatorConfig config, QueueStore store) throws IOException {
        PrivateFiles.createDirectories(config.dataDirectory());
        InitialSnapshot.createStorage(
                NodeOptions.getRaftDirectory(config),
                NodeOptions.createTransportOptions(config, config.credentials()::isWorkerToken),
                store.prepareSnapshot()::writeTo,
                store.getView().getCluster().getEpoch() + 1);
    }
}
