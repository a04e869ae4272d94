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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides what a worker may read for a build: its own repository, with a read-only credential, and none of the cluster's others. */
final class RepositoryAccessPolicy {
    private static final long MAX_INDEX_AGE_MS = 5_000;

    private final QueueStore store;
    private final Function<String, Optional<RepositoryConfig>> configs;

    /** The {@linkplain RepositoryUrls#computePathKey keys} of each repository that has a queue in {@link #indexedCluster}: its own, then its mirror's. */
    private final Map<String, List<String>> keysByRepository = new TreeMap<>();

    private long indexedAtMs;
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
        Set<String> listedKeys = config.readableRepositories().stream()
                .map(RepositoryUrls::computePathKey)
                .collect(Collectors.toSet());
        Set<String> readableKeys = new TreeSet<>(listedKeys);
        Set<String> forbiddenKeys = new TreeSet<>();
        keysByRepository.forEach((other, keys) -> (other.equals(repository) || listedKeys.contains(keys.get(0))
                        ? readableKeys
                        : forbiddenKeys)
                .addAll(keys));
        forbiddenKeys.removeAll(listedKeys);
        String url = configs.apply(repository).map(RepositoryConfig::url).orElse(repository);
        return request.withSource(request.source()
                .withAccess(new BuildSource.Access(
                        repository.isEmpty() ? "" : config.url().orElse(""),
                        /* sharesWorkers= */ true,
                        List.copyOf(forbiddenKeys),
                        List.copyOf(readableKeys),
                        RepositoryUrls.computePath(url))));
    }

    /** A snapshot replaces the view, and the repositories' files change without an event. */
    private void updateIndex() {
        ClusterView cluster = store.getView().getCluster();
        if (!cluster.equals(indexedCluster) || cluster.getTimeMs() - indexedAtMs >= MAX_INDEX_AGE_MS) {
            indexedCluster = cluster;
            indexedAtMs = cluster.getTimeMs();
            keysByRepository.clear();
            cluster.getQueues()
                    .forEach(queue ->
                            keysByRepository.computeIfAbsent(queue.getSettings().repository(), this::listKeys));
        }
    }

    private List<String> listKeys(String repository) {
        Optional<RepositoryConfig> config = configs.apply(repository);
        List<String> keys = new ArrayList<>();
        if (repository.isEmpty()) {
            keys.add(RepositoryUrls.computePathKey(
                    config.map(RepositoryConfig::url).orElse("")));
            keys.add(BuildSource.Access.OWN_REPOSITORY);
        } else {
            keys.add(RepositoryUrls.computePathKey(repository));
            config.ifPresent(found -> keys.add(RepositoryUrls.computePathKey(found.url())));
        }
        config.flatMap(found -> found.workerAccess().url())
                .map(RepositoryUrls::computePathKey)
                .ifPresent(keys::add);
        return keys;
    }
}
