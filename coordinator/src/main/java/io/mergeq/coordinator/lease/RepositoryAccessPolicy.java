package io.mergeq.coordinator.lease;

import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.config.WorkerAccessConfig;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildSource;
import io.mergeq.core.state.ClusterView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides what a worker may read for a build: its own repository, with a read-only credential, and none of the cluster's others. */
final class RepositoryAccessPolicy {
    private final QueueStore store;
    private final Function<String, Optional<RepositoryConfig>> configs;

    /** The {@linkplain RepositoryUrls#computePathKey key} of each repository that has a queue in {@link #indexedCluster}. */
    private final Map<String, String> keysByRepository = new TreeMap<>();

    private @Nullable ClusterView indexedCluster;

    RepositoryAccessPolicy(QueueStore store, Function<String, Optional<RepositoryConfig>> configs) {
        this.store = store;
        this.configs = configs;
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ControlApplied applied
                && (applied.control() instanceof Control.SetQueue
                        || applied.control() instanceof Control.RemoveQueue)) {
            indexedCluster = null;
        }
    }

    BuildRequest addAccess(BuildRequest request) {
        updateIndex();
        String repository = request.source().repository();
        if (keysByRepository.size() == 1) {
            return request;
        }
        WorkerAccessConfig config =
                configs.apply(repository).map(RepositoryConfig::workerAccess).orElse(WorkerAccessConfig.NONE);
        Set<String> forbiddenKeys = new TreeSet<>();
        keysByRepository.forEach((other, key) -> {
            if (!other.equals(repository)) {
                forbiddenKeys.add(key);
            }
        });
        config.readableRepositories().forEach(url -> forbiddenKeys.remove(RepositoryUrls.computePathKey(url)));
        return request.withSource(request.source()
                .withAccess(new BuildSource.Access(
                        repository.isEmpty() ? "" : config.url().orElse(""),
                        /* sharesWorkers= */ true,
                        List.copyOf(forbiddenKeys))));
    }

    /** A snapshot replaces the view. */
    private void updateIndex() {
        ClusterView cluster = store.getView().getCluster();
        if (!cluster.equals(indexedCluster)) {
            indexedCluster = cluster;
            keysByRepository.clear();
            keysByRepository.put(
                    "",
                    RepositoryUrls.computePathKey(
                            configs.apply("").map(RepositoryConfig::url).orElse("")));
            cluster.getQueues()
                    .forEach(queue -> keysByRepository.computeIfAbsent(
                            queue.getSettings().repository(), RepositoryUrls::computePathKey));
        }
    }
}
