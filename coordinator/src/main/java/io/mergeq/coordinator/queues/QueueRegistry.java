package io.mergeq.coordinator.queues;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.coordinator.tasks.Requests;
import io.mergeq.core.model.QueueName;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link ManagedQueue} for each queue of the replicated state, and one {@link ManagedRepository} for each repository. Thread-safe. */
final class QueueRegistry {

    /** How long a repository stays open for a queue that is about to be added. */
    private static final Duration RESERVATION = Duration.ofMinutes(1);

    private final NodeContext node;
    private final RepositoryCatalog catalog;
    private final Map<QueueName, ManagedQueue> queues = new ConcurrentHashMap<>();
    private final Map<String, ManagedRepository> repositories = new ConcurrentHashMap<>();
    private final Map<String, Long> reservedUntilNsByRepository = new HashMap<>();

    private final RepositoryStops stops;

    QueueRegistry(NodeContext node, RepositoryCatalog catalog) {
        this.node = node;
        this.catalog = catalog;
        this.stops = new RepositoryStops(node.threads()::createStepExecutor);
        applySummaries(List.of(QueueSummary.INITIAL), false);
    }

    Optional<ManagedQueue> findQueue(QueueName name) {
        return Optional.ofNullable(queues.get(name));
    }

    Collection<ManagedQueue> getQueues() {
        return queues.values();
    }

    Collection<ManagedRepository> getRepositories() {
        return repositories.values();
    }

    /** Returns the repository {@code id}, which need not have a queue. */
    synchronized ManagedRepository reserveRepository(String id) {
        reservedUntilNsByRepository.put(id, System.nanoTime() + RESERVATION.toNanos());
        return getRepository(id);
    }

    /** Follows the read copy of the state, and the configuration files if {@code readsFiles}. */
    synchronized void refreshQueues(boolean readsFiles) {
        List<QueueSummary> summaries = Requests.awaitResult(node.cluster()
                .readCopy((view, submissions) -> view.getCluster().getQueues().stream()
                        .map(QueueSummary::fromView)
                        .toList()));
        // The file of a new repository precedes its first queue, which must not start without its code host.
        boolean hasNewRepository = summaries.stream()
                .anyMatch(
                        summary -> !repositories.containsKey(summary.settings().repository()));
        applySummaries(summaries, (readsFiles || hasNewRepository) && catalog.reloadFiles());
    }

    synchronized void stopAll() {
        queues.values().forEach(ManagedQueue::stopServices);
        repositories.values().forEach(ManagedRepository::closeRepository);
        stops.awaitAll();
    }

    private void applySummaries(List<QueueSummary> summaries, boolean isCatalogModified) {
        Map<QueueName, QueueSummary> summariesByName = Maps.uniqueIndex(summaries, QueueSummary::name);
        Set<String> outdatedIds = isCatalogModified
                ? Set.copyOf(Maps.filterValues(
                                repositories,
                                repository -> !repository.getConfig().equals(catalog.getConfig(repository.getId()))
                                        || repository.hasFile() != catalog.hasFile(repository.getId()))
                        .keySet())
                : Set.of();
        queues.values()
                .removeIf(queue -> stopIfOutdated(
                        queue, summariesByName.get(queue.getSummary().name()), outdatedIds));
        reservedUntilNsByRepository.values().removeIf(untilNs -> System.nanoTime() - untilNs >= 0);
        Set<String> usedIds = summaries.stream()
                .map(summary -> summary.settings().repository())
                .collect(Collectors.toSet());
        for (String id : List.copyOf(repositories.keySet())) {
            boolean isUnused = !usedIds.contains(id) && !reservedUntilNsByRepository.containsKey(id);
            if (isUnused || outdatedIds.contains(id)) {
                stops.addAction(id, Objects.requireNonNull(repositories.remove(id))::closeRepository);
            }
            if (isUnused) {
                stops.addAction(id, () -> node.directories().deleteRepository(id));
            }
        }
        ListMultimap<ManagedRepository, ManagedQueue> queuesByRepository = ArrayListMultimap.create();
        for (QueueSummary summary : summaries) {
            ManagedQueue queue = queues.computeIfAbsent(
                    summary.name(),
                    name -> new ManagedQueue(
                            node,
                            getRepository(summary.settings().repository()),
                            summary,
                            stops.getCompletion(summary.settings().repository(), name)));
            queue.setSummary(summary);
            queuesByRepository.put(queue.getRepository(), queue);
        }
        repositories.values().forEach(repository -> repository.setQueues(queuesByRepository.get(repository)));
    }

    /** {@code current} is null if the queue has been removed. */
    private boolean stopIfOutdated(
            ManagedQueue queue, @Nullable QueueSummary current, Set<String> outdatedRepositoryIds) {
        QueueSummary known = queue.getSummary();
        if (current != null
                && !queue.isExpired()
                && known.hasSameServices(current.settings(), current.firstSequence())
                && !outdatedRepositoryIds.contains(known.settings().repository())) {
            return false;
        }
        stops.addQueueStop(
                known.settings().repository(),
                known.name(),
                current == null ? queue::stopRemovedQueue : queue::stopServices);
        if (current == null) {
            stops.addAction(
                    known.settings().repository(), () -> node.directories().deleteQueue(known.settings()));
        }
        return true;
    }

    private ManagedRepository getRepository(String id) {
        return repositories.computeIfAbsent(
                id,
                unused -> new ManagedRepository(
                        node, id, catalog.getConfig(id), catalog.hasFile(id), stops.getCompletion(id)));
    }
}
